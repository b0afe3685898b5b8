# Drains and repairs left flushed versions in RAM

Found by an independent tester (a model). After `down`, a resume and two drains, a crash of all nodes lost 5 to 7 of 60 versions.

**Cause.** Only the moves that a holder starts asked their target to sync. The shard, which starts drains and repairs, does not know which replicas are flushed.

**Fix.** The target asks its source. In a drain it syncs before it offers the replica. In a repair it syncs afterwards, so that protection returns no later.

**Cost.** One small request for each repair transfer or batch, and the syncs.

**Tests.** `test_drain_moves_flushed_replicas_to_ram.py`, `ReplicaHolderTest.RepairSyncsOnlyTheCopiesOfFlushedReplicas`.
