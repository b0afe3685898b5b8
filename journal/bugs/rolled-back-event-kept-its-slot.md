# A rolled-back event kept its slot

Found by an independent tester (a model). A member that discarded its collected events at a rollback, as the manual says, stalled
at its `max_in_flight`.

**Cause.** A rollback retires versions, but acknowledges none.

**Fix.** When `poll` returns the rollback event, the client reports the held events that it covers. The node acknowledges those
that the shard confirms as retired, which deletes nothing. Delivering them again as `retired` would look like repeats to a member
that acknowledges them itself.

**Cost.** A check and an acknowledgement for each such event.

**Test.** `test_rolled_back_events_keep_their_slots_in_max_in_flight.py`.
