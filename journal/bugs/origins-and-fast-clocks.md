# A fast clock made other clients' sequences stale

**Found by** an independent tester (a model).

**Symptom.** After one put from a client whose clock was an hour ahead, and a deletion, every output failed as stale once 8,192 inputs had fed its name.

**Cause.** All later names of the shard got the same origin. The first eviction of sources raised the output's bound above it.

**Fix.** A shard's origins increase strictly and name their shard, and an output keeps one bound per shard. Increasing origins alone would still let one
shard's lead make the other shards' names stale.

**Cost.** Origins are no longer times. They stay below 2⁵³.

**Test.** `ShardSequencesTest.FastClockMakesNoLaterSourceStale`.
