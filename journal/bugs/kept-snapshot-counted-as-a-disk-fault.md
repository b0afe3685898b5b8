# A kept corrupt snapshot made `recover` fence intact shards

Found by an independent tester (a model), as a regression of [keeping such a snapshot](snapshot-part-above-the-read-limit.md). With one shard's snapshots corrupt, `recover` also recovered the
controller and every other shard, whose latest versions then read as lost.

**Cause.** The member now reads the corrupt part again until its group has a leader. `MonitoredStorage` took the repeated failures for a fault of the node's disk, and `recover` counts such a node as missing in all its groups.

**Fix.** A corrupt snapshot read is no disk fault, and the scrub skips that member, which has no state to rewrite its files from. A disk that keeps corrupting data still fails the scrub of the other groups.

**Cost.** None.

**Tests.** `test_corrupt_snapshot_makes_recover_fence_intact_shards.py` and `HostTest.CorruptSnapshotsAtAColdStartEraseNoLog`.
