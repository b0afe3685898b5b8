# A checkpoint deleted the files of a running restore

Found by an independent tester (a model). The old job took a checkpoint while the next job's `up --restore` started its nodes, and the restore failed with a missing pack.

**Cause.** A restore took no lock, and a checkpoint deletes unused packs at once.

**Fix.** A restore holds a shared lock on a second lock file from before it reads the manifest. A writer that finds it locked leaves the packs to the next checkpoint. With the writers' own lock, one of the two commands would have failed.

**Cost.** The directory keeps the old packs for one more checkpoint. Without shared locks, the race remains.

**Test.** `test_checkpoint_deletes_packs_under_a_restore.py`.
