# Ballast files were empty without fallocate

Found by an independent tester (a model). On a full shared filesystem without `fallocate`, no node could save its logs, and the space did not resume.

**Cause.** `EOPNOTSUPP` counted as a successful allocation.

**Fix.** The node writes and syncs random bytes instead, for at most 0.25 s in one call. It counts the files' real sizes, so the empty ones of earlier
releases count for nothing.

**Cost.** One write of the ballast on such a filesystem.

**Test.** `test_logs_are_not_saved_on_a_full_filesystem_without_fallocate.py`.
