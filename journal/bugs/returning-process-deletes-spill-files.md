# A returning process deleted the spill files of its successor

Found by an independent tester (a model). A host was cut off, its lock expired, and its node started elsewhere. When the host returned, the old process flushed,
and all the new one's spill files vanished.

**Cause.** The file numbers collided, and a file whose creation had failed was removed like any other.

**Fix.** Before it changes a file, a process checks that no later start marker has replaced its own. A marker that is only missing stops nothing, because a purge
of old files must not prevent a flush. A file that already existed is never removed.

**Limits.** A process that is paused between the check and its operation still makes that one operation.

**Cost.** With `--spill-dir`, one further `open` every 20 ms while the node writes.

**Tests.** `test_returning_process_deletes_the_spill_files_of_its_successor.py`, `SpillParentTest`, `DiskFaultTest.FileOfAnotherProcessIsNotRemoved`.
