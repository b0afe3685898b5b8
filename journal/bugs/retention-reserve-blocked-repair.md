# The copies reserved for `keep_last` streams blocked the repair of a replaced node

Found by an independent tester (a model). Nodes were nearly at `--max-copies=400` when four empty streams with
`keep_last=16` were created. A node that then restarted empty stopped at 297 copies, and versions stayed under-protected.

**Cause.** `CheckCopyCount` added the retention reserve, up to a third of the stream's copies, to every purpose but
`kAwaitedRegeneration`. That included `kRestoration`, and `kForcedRegeneration`, which must leave no reserve. The checks of
bytes and of the disk have no such reserve.

**Fix.** Forced regeneration is exempt. For restoration, the reserve rises to at most 16 copies, less those of all other
streams, so the order of arrival does not matter. I did not exempt it: a joining node also takes other dead nodes' replicas,
and with a small limit the next stage's output would no longer fit (`CopyLimitHasSpaceForRepairedAndNewOutputs`).

**Small limits.** That still refused up to 16 copies of a node on which one stream had held all but fewer than 16. Puts reach that
below a `--max-copies` of 144, or 272 with lagging names. A repair request now names the version's former holders, and the
joining node intersects these sets, starting from itself unless it is empty. While some node remains, it is only rebuilding that
node, so it leaves no more than a lagging put had to leave there. The first request for another node's replica restores the reserve of
16, which the next stage needs after two failures. Lowering the reserve for every restoration would break
`CopyLimitHasSpaceForRepairedAndNewOutputs`.

A [drain to an equal node](drain-to-an-equal-node.md) stopped at that reserve too.

**Cost.** A restored node may have less than the full allowance for retaining streams.

**Test.** `DiskFaultTest.RestorationFitsAlthoughRetainingStreamsWereAdded`,
`DiskFaultTest.ForcedRegenerationIgnoresTheRetentionReserve`, and `test_replacement_at_copy_limit.py`, both cases of which timed out
without the rule for small limits.
