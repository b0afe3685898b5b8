# No output was evicted if all workers used TCP

Found by an independent tester (a model). After a node of a full space died, the workers restarted with
`shared_memory=False`. They regenerated 18 versions, and then a get timed out.

**Cause.** Eviction required a worker with a failure domain, and a TCP worker has none.

**Fix.** Any live worker that has reproduced an output suffices.

**Cost.** An evicted version then needs a worker that counts for no domain.

**Test.** `test_small_outputs_with_tcp_workers`.
