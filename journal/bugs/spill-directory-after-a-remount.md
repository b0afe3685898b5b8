# No node used the shared filesystem again after a remount

Found by an independent tester (a model). After a forced unmount and a new mount, spilled versions stayed unreadable, and a stop lost those in RAM.

**Cause.** Every operation, also the probe, was relative to a descriptor from the node's start.

**Fix.** `SpillParent` owns that descriptor. After a failed probe it opens the path again, and takes it, with a new lock, if it has this process's start marker.
Opening by path each time would break a directory that the user renames, and could write into an empty mount point.

**Cost.** A mutex for each file operation.

**Test.** `test_spill_directory_stays_failed_after_a_remount.py`.
