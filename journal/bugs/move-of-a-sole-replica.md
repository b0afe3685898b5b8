# A move deleted the only replica after its target had failed

Found by `FaultPairTest`. The oracle had exempted it. A scripted crash of the target between its offer and the
commit lost a version with `tolerated_failures=0`, although its first holder had no fault. That fits the two
unexplained losses of [the independent check](../independent-check.md), whose histories I did not have.

**Cause.** The shard still counted the failed target, and the source deleted its copy on the drop.

**Fix.** A drop names the remaining replica if that is the only one. The source deletes its copy once that
incarnation has answered. Otherwise it renews its claim, and offers it when the target answers or is no longer
live. This covers overflow, compaction and drains, and the exemption is gone. A target can still fail while
its answer is in transit; no finite exchange excludes that, and it equals a failure just after the move. I
rejected never moving a sole replica, because a drain has to.

**Cost.** One round trip for each batch of such drops. After a failure, the other drops of that holder and
shard wait up to an eighth of `failure_timeout`.

**Test.** `SoleReplicaMoveTest`.

## A drain ended before that check

Found while tracing [a seed of the fault pairs](../fault-pair-seeds-of-0.3.md). With the same crash of the target during a drain, the
version was still lost. The shard no longer listed the source, and the source reported nothing while it waited for the target's answer, so the drain
finished and the process exited with the only copy.

**Fix.** A shard counts the unconfirmed drops of versions with one replica as replicas of a draining node. The node confirms a drop only
after its check, and from then on reports a copy that it keeps. It needs two clean rounds in a row, because it answers before the shards do.
Counting every drop would make a drain wait for the pins of a checkpoint.

**Cost.** One more round of status requests, and for streams without a second replica the commit of a confirmation.

**Test.** `SoleReplicaMoveTest.DrainOutlastsATargetThatFailsBeforeTheCommit`, which lost the version without the fix.

Both checks test for one listed replica. Dead holders cannot hide that case, because the commit of the move removes them as surplus too.
