# A removal waited for a put that had changed nodes

Found by an independent tester (a model). After the client's node had failed, `delete_stream` and
`retire_after_step` timed out behind an asynchronous put at a full quota. The fix that orders removals after
puts had caused it.

**Cause.** A put with an unanswered attempt was repeated after every refusal.

**Fix.** It ends at the first refusal after the removal has begun.

**Cost.** That put reports an unknown outcome, as it would at its timeout.

**Test.** `test_removal_after_a_failover.py`.
