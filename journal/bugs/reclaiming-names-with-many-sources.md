# Retired outputs filled a shard

**Found by** an independent tester (a model).

**Symptom.** With one output name per step, fed by 100 ranks with `event.sequence`, a shard without live versions refused every put.

**Cause.** A name with over 64 sources was never reclaimed, and idle names were limited by count only.

**Fix.** Every idle name can be reclaimed, their bytes are limited too, and large rows get smaller blocks. Forgetting the sources instead would refuse the
later inputs of a name that was only briefly idle.

**Cost.** A reclaimed name still takes some bytes per source until its stream is deleted.

Reclaimed rows are stored as bytes, which the voters' checksums cover. A review noticed that this release's new fields would change those bytes when a voter
replays a log of 0.2, so rows that do not use them keep the old encoding.

**Test.** `ShardCapacityTest.RetiredNamesWithManySourcesAreReclaimed`.
