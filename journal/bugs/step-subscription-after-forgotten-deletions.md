# Deletions of other streams ended a step subscription

Found by an independent tester (a model). With an undeclared stream and over 1,024 deletions between two polls, the subscription ended normally, and a collective `ack` failed.

**Cause.** The epoch of the latest forgotten deletion of any stream was taken for a deletion of this one.

**Fix.** Only a known deletion ends the subscription. After a forgotten one, a name that has existed since the last poll shows that the stream is the same; without one, the poll fails.

**Cost.** In that case only, each shard visits up to a few thousand names.

**Test.** `test_deletions_of_other_streams_end_a_step_subscription.py`.
