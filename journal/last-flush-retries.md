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
