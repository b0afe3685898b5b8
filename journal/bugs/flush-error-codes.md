# A flush reported a stalled disk as full

Found by an independent tester (a model). Nodes gave up their flush during a disk pause with "the disk tier has no
space".

**Cause.** Allocations fail while writes are suspended, and that failure had one code. The flush also returned its first
attempt's error, and any later replica's error overwrote an earlier one.

**Fix.** `Store::FlushCopy` returns the error that suspended the writes. A full disk never hides another error, evicts
nothing unless it is the only one, and the last attempt decides. The exit retries by that code.

**Cost.** None.

**Test.** `DiskFaultTest.FlushDistinguishesFailingStalledAndFullDisks`.
