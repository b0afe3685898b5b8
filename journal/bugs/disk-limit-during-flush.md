# A timed-out `down` lifted `--disk` for puts

Found by an independent tester (a model). A node with `--disk` 16 MiB and `--ram` 128 MiB used over 190 MiB.

**Cause.** Admission used the flush's limit while the flush ran.

**Fix.** Only the allocation of requested writes exceeds the limit. Admission and direct writes keep it, and spill
pauses.

**Cost.** None.

**Test.** `DiskFaultTest.FullNodeStaysFullDuringAFlushAndAfterItsRestart`.
