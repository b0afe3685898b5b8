# A resumed full space grew, and refused durable outputs

Found by an independent tester (a model). Eight jobs left over 90 MiB with `--disk` 16 MiB and `--ram` 32 MiB. A durable
output never fitted.

**Cause.** The excess over `--disk` counted as zero, so the empty RAM was admitted again. A durable write needed the
whole excess to leave the disk first.

**Fix.** The excess counts against the free capacity. Bytes that are freed for a waiting durable replica stay available
to it, so the files never grow but need not shrink first.

**Cost.** A resumed space holds no more than it did before its stop.

**Test.** `tests/regressions/capacity/test_durable_output_after_resume.py`,
`DiskFaultTest.FullNodeStaysFullDuringAFlushAndAfterItsRestart`.

**A regression of the first fix.** A tester (a model) resumed a full space with a lower `--disk`, and the excess took
the next stage's reserve too. A stream now always gets what it has left of that reserve.
`DiskFaultTest.FullNodeAcceptsTheNextStageAfterARestartWithALowerDiskLimit` shows it.
