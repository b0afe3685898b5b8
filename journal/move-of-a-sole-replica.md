# A move deleted the only replica after its target had failed

Found by `FaultPairTest`. The oracle had exempted it. A scripted crash of the target between its offer and the
commit lost a version with `tolerated_failures=0`, although its first holder had no fault. That fits the two
unexplained losses of [the independent check](independent-check.md), whose histories I did not have.

**Cause.** The shard still counted the failed target, and the source deleted its copy on the drop.

**Fix.** A drop names the remaining replica if that is the only one. The source deletes its copy once that
incarnation has answered. Otherwise it renews its claim, and offers it when the target answers or is no longer
live. This covers overflow, compaction and drains, and the exemption is gone. A target can still fail while
its answer is in transit; no finite exchange excludes that, and it equals a failure just after the move. I
rejected never moving a sole replica, because a drain has to.

**Cost.** One round trip for each batch of such drops. After a failure, the other drops of that holder and
shard wait up to an eighth of `failure_timeout`.

**Test.** `SoleReplicaMoveTest`.
