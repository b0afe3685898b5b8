# An abandoned selection kept every send buffer

Found by an independent tester (a model). After a client was killed or timed out while it read a plane of a spilled array, the holder never served a
spilled chunk again.

**Cause.** The request asked for all its chunks at once, and each callback owned the queue of arrived chunks. After a cancellation nothing emptied that
queue, so it pinned all 32 buffers, for which the remaining callbacks waited.

**Fix.** The callbacks refer to the queue weakly, and a request has at most 16 chunks from disk outstanding.

**Cost.** Up to 16 reads of a cancelled request still run.

**Tests.** `test_abandoned_selection_blocks_all_disk_reads.py`, `ReadOverloadTest.SelectionsUseTheDisksAndDelayNoSync`.
