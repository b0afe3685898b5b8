# The reserve for slow ranks went to the wrong names

**Found by** an independent tester (a model).

**Symptom.** A fast rank filled the space, and the slow rank got backpressure for ever: with only `keep_steps`, with a second group that kept
up, or after a rollback. With `shard_memory` as the limit it did so in every case.

**Cause.** A name lagged if any group had no further event for it. That needs a group, is true of the fast rank for a group that keeps up, and is false
while a rolled-back version is unacknowledged. The shard's own budget had no such reserve.

**Fix.** A name lags if it has no live version of a pending step, and a group has acknowledged its live versions. In a run with `keep_steps` and no
group, the first condition suffices. A lagging name may use twice its stream's share of the shard's reserve.

**Cost.** A refused put to a stream with `keep_steps` asks its shard once more.

**Tests.** `ShardCapacityTest`.

This rule caused two regressions. [Its correction](lagging-name-with-a-pending-step.md) replaces it for the nodes' reserves.
