# A spilled array of small blocks was read 256 times

Found by an independent tester (a model). `step.read` of 32,768 blocks (134 MB) read 35 to 50 GB from disk, and could time out.

**Cause.** The client shuffled the blocks, and the holder read and verified a whole chunk for each.

**Fix.** The client shuffles regions of 4 MiB, and the holder reads each chunk once for a request.

**Cost.** One map insertion for each chunk of a request.

**Tests.** `test_read_of_many_spilled_blocks_times_out.py`, `ReadOverloadTest.ReadsOfOneChunkShareItsDiskRead`.
