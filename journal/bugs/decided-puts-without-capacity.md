# A fenced, repeated or committed put got backpressure

Found by an independent tester (a model). In a full space or quota, a replaced run was told to retry, and the retry of a
committed put ended with an unknown outcome.

**Cause.** Only a commit reached the shard, and a put without capacity sends none.

**Fix.** A refused put sends a commit without claims after 0.2 s, every 4 s and at its timeout. That can never commit,
but the shard repeats or records every other decision, so a refusal stays final. BeginPut then tells the client to skip
the write.

**Cost.** Those log entries, and up to 0.4 s after the timeout. A put whose id has left the deduplication window still
gets backpressure.

**Test.** `tests/regressions/capacity/test_fenced_put_in_full_space.py`,
`tests/regressions/capacity/test_decided_put_without_quota.py`, `QuotaTest.RetryOfACommittedPutNeedsNoQuota`.
