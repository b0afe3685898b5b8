# `put_async` never waited if each name was a stream

Found by an independent tester (a model). In a loop over `sample-{index}`, a third of 600,000 puts spent their timeouts in the client's queue.

**Cause.** Each stream may have 16 running puts beyond the client's 256, so that a full stream does not block the next stage. Each such name is a stream.

**Fix.** From 512 running puts, that reserve applies only to a thread with fewer than 16. A plain limit of 512 would let a blocked producer of such names take the reserve of a consumer on the same client.

**Cost.** One more map update for each asynchronous put.

**Test.** `test_async_puts_of_flat_names_end_with_unknown_outcomes.py`.
