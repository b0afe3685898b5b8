# A full shard refused the small stream

**Found by** an independent tester (a model).

**Symptom.** Inputs with 10 KB of attributes filled a shard. Every output was refused, so no input was acknowledged.

**Cause.** The shard ranked streams by their number of versions, although its budget counts bytes.

**Fix.** It ranks them by the bytes of their names, versions and lineage. That costs one more hash table update per row.

**Test.** `ShardCapacityTest.FullShardAdmitsTheStreamWithFewerBytesAndALaggingName`.
