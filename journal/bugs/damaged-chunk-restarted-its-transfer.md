# A damaged chunk restarted its transfer

**Cause.** A wrong checksum was taken for a corrupt copy, so it ended the source's paths. A put has one source, so its target failed and discarded its chunks. A client's upload failed likewise.
If the network damages one chunk in *n*, an object of several times *n* chunks never arrives.

**Fix.** The frame's length is intact, so the connection continues, and only that chunk is requested again. The source still verifies its copy after the first one, because another holder may supply
the chunk, and nothing else would then find the corruption. A path fails after 16 damaged chunks in a row.

| Option | Verdict |
| --- | --- |
| Reopen the connection | It discards up to two batches of 4 MiB for each damaged chunk. |
| Return the chunk to the front of the queue, and count its attempts | A copy in which every chunk is corrupt would send all chunks in flight 16 times. |
| **Return it to the back, and count consecutive failures** | Chosen. A chunk that is corrupt at its source costs 16 more chunks. A replica that follows this one waits longer for that chunk. |

A status frame had no checksum, so a damaged one could become another error, or a success. It has one now. An independent tester (a model) found that a write with a damaged index
landed on another chunk, and its put then waited for its whole timeout. A write now carries its index twice, and the client repeats the put.

**Tests.** `OnlyDamagedChunksAreFetchedAgain`, `AFetchFailsEarlyIfEveryChunkIsDamaged`, `DamagedChunkDoesNotEndItsConnection` and `test_damaged_chunks.py`.
