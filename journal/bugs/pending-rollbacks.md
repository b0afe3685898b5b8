# The event of a timed-out rollback followed a later put

Found by an independent tester (a model). The consumer discarded that live version.

**Cause.** A rollback spares later puts, but has its event only after its retirements.

**Fix.** A leader holds the matching events from the moment that the call reads its clock, until the rollback applies or
has made no progress for a quarter of `failure_timeout`. That is soft state, so a longer delay or a change of leader still
reordered them. The home shard now first commits a revision that holds those events on every shard. It then asks whether
each soft hold was uninterrupted, and aborts the rollback if not. A caller that still waits begins again, with a hold twice
as long. Delivering spared versions again would break P3.

**Cost.** One more revision and one more read of all shards for each call. After a call that fails early, matching events
wait about 1 s. If a shard is lost between the two revisions, they wait until it returns or is recovered.

**Test.** `test_rollback_events.py` covers the case without a fault, and `LateRollbackTest` delays and changes of leader.

**Beyond 1,024 holds.** A code review found that a shard then held nothing, and returned the id 0, which the home shard takes for a shard that
cannot match. Refusing the hold would make the excess callers retry in a loop. They now share one hold of every event with a step, whose id ends with the
first event that passes. A hold that begins meanwhile inherits the id, so a caller that finds room at its second read is not aborted. The cost is that other
streams' events wait too. `RollbackBeyondTheLimitOfHoldsKeepsTheOrder` failed before.
