# A resume erased a shard whose snapshot was intact

Found by two independent testers (models). With 250,000 outputs in streams of their own, `down` and `up` erased every log of the shard. With
65,000, a replaced voter never caught up.

**Cause.** Three faults met. The snapshot's header had a `StreamRuns` entry for each such stream. The file's reader took a record above 256 MiB for
damage, and the transfer sent a part as one frame of at most 64 MiB, although the writer had no limit. And a member erased its log at the first corrupt part, even
if no other member had one.

**Fix.** [Stored sizes](../stored-sizes.md) has the audit.

- The readers of snapshots and log segments have no limit but the file's size. Transfers and cuts send a part in fragments of 1 MiB. That covers the
  controller, single large rows, and the snapshots that 0.4 has written.
- The runs are rows, which a `SnapshotMap` cursor reads while entries apply.
- A member keeps a corrupt snapshot and its log until the group has a leader. It still votes. `recover` sees it as an empty disk, because it
  would otherwise choose the member with the longest log and wait for ever.

**Wrong guess.** Paging the runs alone looked sufficient. But one name's row, or the groups of 4,096 streams, can also exceed a frame.

**Cost.** None on the put and get paths. A transfer's timeout grows by 0.2 s for each MiB of a part.

**Tests.** `test_large_snapshot_header_loses_the_shard.py`, `ShardStoredSizesTest.NoSnapshotPartGrowsWithTheNumberOfStreams`, `FileStorageTest.ReadsASnapshotPartOfAnySize`, and in
`HostTest`: `NewVoterReceivesASnapshotPartThatExceedsAFrame`, `CorruptSnapshotsAtAColdStartEraseNoLog` and `RebootstrapIgnoresALongerLogWithACorruptSnapshot`.
