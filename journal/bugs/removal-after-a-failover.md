# A removal waited for a put that had changed nodes

Found by an independent tester (a model). After the client's node had failed, `delete_stream` and
`retire_after_step` timed out behind an asynchronous put at a full quota. The fix that orders removals after
puts had caused it.

**Cause.** A put with an unanswered attempt was repeated after every refusal.

**First fix, which failed.** The client ended the put at the first refusal. A second tester (a model) cut the link to the first node:
the attempt there then committed on the capacity that the removal had freed.

**Fix.** A node that ends such a wait has the shard refuse the put's id, which also decides every other attempt.

**Cost.** One field in a commit's log entry.

**Test.** `test_removal_after_a_failover.py` and `test_put_after_its_removal.py`.
