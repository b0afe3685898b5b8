# A poll dropped a rollback event while a shard was lost

Found by an independent tester (a model). The consumer never learned of the abandoned step.

**Cause.** The poll took the event, and then returned the shard's error instead.

**Fix.** The event goes first.

**Cost.** None.

**Test.** `test_rollback_beside_lost_shard.py`.
