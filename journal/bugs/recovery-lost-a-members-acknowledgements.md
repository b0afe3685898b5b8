# A member missed the acknowledgements that a recovery lost

Found by an independent tester (a model). After `recover`, a member with `max_in_flight` hung, and one without it never received
those versions again.

**Cause.** The leader took each unacknowledged version up to a position for one in progress.

**Fix.** A member that sees a new generation of a shard registers with the ranges that it has passed, and rewinds to the first
unacknowledged version. The first attempt spared the listed events, and still hung: the client had acknowledged one, and had not
polled since.

**Cost.** An event that the application holds during a recovery of its shard is delivered again.

**Test.** `test_member_hangs_on_acknowledgements_that_a_recovery_lost.py`.
