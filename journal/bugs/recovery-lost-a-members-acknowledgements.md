# A member missed the acknowledgements that a recovery lost

Found by an independent tester (a model). After `recover`, a member with `max_in_flight` hung, and one without it never received
those versions again.

**Cause.** The leader took each unacknowledged version up to a position for one in progress.

**Fix.** A member that sees a new generation of a shard registers with the ranges that it has passed, and rewinds to the first
unacknowledged version. The first attempt spared the listed events, and still hung: the client had acknowledged one, and had not
polled since.

**Cost.** An event that the application holds during a recovery of its shard is delivered again.

**Test.** `test_member_hangs_on_acknowledgements_that_a_recovery_lost.py`.

**Wrong guess.** That each gap between the listed events was acknowledged. Beyond 65,536 events the oldest are untracked, and an
independent tester (a model) saw each leader change repeat them in a space that was once recovered. The node and the client now keep
each name's last untracked version with its generation, and the gaps start above it while that generation lasts.
Tests: `UntrackedEventTest.OnlyALaterRecoveryRepeatsThem`, `test_recovered_space_repeats_untracked_events.py`.
