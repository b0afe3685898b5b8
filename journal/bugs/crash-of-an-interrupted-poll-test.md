# A test process died in `test_interrupted_poll_skips_no_version`

Found by that test. It happened once, under load, without the traceback that a segmentation fault or an abort
prints.

**Cause.** Inferred, not reproduced: the test restores the default action of SIGPROF, which is fatal, while
that signal can still be pending for another thread.

**Fix.** The test ignores the signal first, which discards a pending one.

**Cost.** None.

**Test.** Its assertions are unchanged.

## The same test saw no interruption

It failed its last assertion in 1 of 20 runs under load; no process died.

**Cause.** A poll takes about 3.5 ms of CPU, and the kernel checks the 2 ms timer only at its ticks. The signal arrived in 8 of
60 polls, and the test made only 10.

**Fix.** After its 10 polls, it continues until one is interrupted, for at most 200. The assertions are unchanged.
