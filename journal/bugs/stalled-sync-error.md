# The error of a stalled sync was forgotten

Found by an independent tester (a model). `down` exited with 0 after an `fdatasync` had failed after 11 s, and the
version was lost.

**Cause.** The queue discards the result of a stalled job, and Linux lets the next sync succeed.

**Fix.** The disk thread records the error with the file, and every later sync of that file fails, so its copies are
written again. Treating every stalled sync as failed would rewrite files after a harmless pause.

**Cost.** None.

**Test.** `DiskFaultTest.ErrorOfAStalledSyncMakesTheCopyBeWrittenAgain`.
