# An absent shard kept the names of a deleted stream

Found by a code review. If a shard was away while an undeclared stream and 1,024 others were deleted, it never
learned of the first deletion.

**Cause.** The controller dropped its oldest deletion whether or not every shard had applied it.

**Fix.** The node that forwards a deletion first reads every shard's applied epoch, and the controller drops
only entries up to the lowest. At 4,096 unconfirmed deletions, it refuses further ones as unavailable.

**Cost.** In a space with over 512 declared or deleted streams, a deletion makes one more read of every shard,
and waits up to `failure_timeout` for a silent one before it commits.

**Test.** `StreamChangesTest.DeletionIsKeptUntilEveryShardHasAppliedIt`.
