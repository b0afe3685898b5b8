# An interrupted flush saved almost no large version

Found by an independent tester (a model). SIGKILL after 60% of the bytes were written left 0 to 5 of 48 versions of 8
MiB.

**Cause.** Up to 1,024 files were written chunk by chunk in turn, and a file counts only once its header, the last
write, exists.

**Fix.** A flush writes two files at a time, or more up to 16 MiB. Syncs are outside that window, so the disk stays
busy.

**Cost.** Not measured. The files in the window are still lost.

**Test.** `DiskFaultTest.InterruptedFlushLeavesCompleteFiles`.
