# Four reasons why a full space did not drain

Found by `FaultPairTest`. With 48 copies per node, 18 of 462 seeds of the full phase deadlocked. Earlier,
unreleased work had traced such seeds; unit tests confirmed its first two causes on this code.

**Cause.** (1) A durable put freed disk space by loading a block as a prefetch, which may not evict unread
prefetches. That work attributes seeds 15445 and 24877 of
[verified-replicas.md](../verified-replicas.md#32000-seeds) to it. (2) Spill refilled each gap with a tiny pack
block, so 40 durable puts lost 45 kB of 137 kB of free capacity. (3) The reserve of copies did not depend on
the output's `keep_last`. (4) A failed disk admitted durable puts, because its movable replicas counted as
free space.

**Fix.** Such a load evicts as a read does. After a displacement, spill writes pack blocks only into 64 KiB or
more. Large streams leave 2(k + 1) copies to each stream that retains k. A failed disk refuses durable puts. I
did not reserve bytes by retention: a node learns an output's size only from its first replica, so the reserve
would rise in a space that is already full, and refuse repair and slow ranks. Afterwards 0 of 924 seeds
deadlocked. The changes were not measured apart.

**Cost.** Up to 64 KiB of disk per node, and up to 34 copies per node and retaining stream.

**Test.** `FaultPairTest.FullSpaceDrainsWithFewCopiesPerNode`, `SpillTest.MoveToMemoryEvictsUnreadPrefetches`,
`SpillTest.DurablePutsOnAFullDiskDoNotFragmentThePackBlocks`,
`DiskFaultTest.CopyLimitHasSpaceForRepairedAndNewOutputs`,
`DiskFaultTest.FailedDiskRefusesDurablePutsAlthoughOtherReplicasCouldLeaveIt`.
