# No output is evicted if all workers use TCP (open)

**Found by** an independent tester (a model).

**Symptom.** After a node of a full space died, the workers restarted with `shared_memory=False`. They regenerated 18 versions, and then a get timed out.

**Cause, from reading.** `OutputEvictor::CanRegenerate` requires a worker with a failure domain, and a TCP worker has none.

**Not tried.** It could also accept a live worker that has reproduced an output of the stream.

**Test.** `test_small_outputs_with_tcp_workers`, an expected failure.
