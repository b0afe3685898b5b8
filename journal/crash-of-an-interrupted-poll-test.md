# A test process died in `test_interrupted_poll_skips_no_version`

Found by that test. It happened once, under load, without the traceback that a segmentation fault or an abort
prints.

**Cause.** Inferred, not reproduced: the test restores the default action of SIGPROF, which is fatal, while
that signal can still be pending for another thread.

**Fix.** The test ignores the signal first, which discards a pending one.

**Cost.** None.

**Test.** Its assertions are unchanged.
