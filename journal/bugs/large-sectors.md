# Spill failed on a disk with 16 KiB sectors

Found by a code review. A library that refuses unaligned direct I/O with EINVAL reproduces it: no durable put commits. I
had no such device.

**Cause.** The check for direct I/O only opened a file, and the spill format is aligned to 4 KiB.

**Fix.** The first transfer that fails with EINVAL is repeated through the page cache, which the node then keeps using.
A test write at the start was rejected, because a hung disk would block it.

**Cost.** Buffered I/O on such a disk. Blocks of a pack file can share one of its sectors.

**Test.** `tests/regressions/capacity/test_large_sectors.py`.
