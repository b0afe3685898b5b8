# The copies reserved for `keep_last` streams blocked the repair of a replaced node

Found by an independent tester (a model). Nodes were nearly at `--max-copies=400` when four empty streams with
`keep_last=16` were created. A node that then restarted empty stopped at 297 copies, and versions stayed under-protected.

**Cause.** `CheckCopyCount` added the retention reserve, up to a third of the stream's copies, to every purpose but
`kAwaitedRegeneration`. That included `kRestoration`, and `kForcedRegeneration`, which must leave no reserve. The checks of
bytes and of the disk have no such reserve.

**Fix.** Forced regeneration is exempt. For restoration, the reserve rises to at most 16 copies, less those of all other
streams, so the order of arrival does not matter. I did not exempt it: a joining node also takes other dead nodes' replicas,
and with a small limit the next stage's output would no longer fit (`CopyLimitHasSpaceForRepairedAndNewOutputs`).

**What remains.** A node on which one stream held all but fewer than 16 copies, before the retaining streams were created,
is not restored fully. By the thresholds, puts reach that only below a `--max-copies` of 144, or 272 with lagging names.

**Cost.** A restored node may have less than the full allowance for retaining streams.

**Test.** `DiskFaultTest.RestorationFitsAlthoughRetainingStreamsWereAdded`,
`DiskFaultTest.ForcedRegenerationIgnoresTheRetentionReserve`.
