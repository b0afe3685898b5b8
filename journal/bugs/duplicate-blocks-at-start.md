# A disk pause at a start deleted the intact of two blocks

Found by an independent tester (a model). One `fdatasync` of 12 s made the scan keep the damaged older block.

**Cause.** A stall failed both reads, which the choice took as evidence.

**Fix.** The choice is repeated after a stall. If both blocks give I/O errors, both stay, and it is repeated with the
unreadable files.

**Cost.** None.

**Test.** `DiskFaultTest.RecoveryKeepsTheIntactOfTwoFilesThroughAStall`,
`DiskFaultTest.RecoveryKeepsTwoUnreadableFilesUntilOneVerifies`.
