# A node gave up its last flush after one failure timeout

Found by an independent tester (a model). The filesystem stalled for 15 s around SIGTERM. Every node exited,
and the versions in RAM were lost.

**Cause.** The flush was repeated for one failure timeout only, which suits `down`, and the process then
exited whatever the result was.

**Fix.** Before its exit, a node repeats the flush: without a limit while the disk stalls, for 30 failure
timeouts after I/O errors, and not at all if the disk is full.

**Cost.** A node whose disk hangs for good ends only by SIGKILL, and one whose disk has failed exits two
minutes later.

**Test.** `tests/regressions/launch/test_last_flush_retries.py`

**Correction.** The first version also retried into a deleted directory, and kept the arena for two minutes
after `rm -r`. It now exits at once in that case. An independent tester (a model) found that;
`tests/regressions/launch/test_deleted_data_directory.py` shows it.
