# Merging underfilled blocks for a refused repair

## Problem

The limit of puts leaves the disk space for a repair only if the repair packs its replicas as densely as the puts did. It did not in two cases:

- A small durable replica that is synced alone takes whole sectors. Objects of 6 KiB take 6.2 KiB each in a batch and 8 KiB alone, and those of 300 bytes up to 11 times as much.
  `RollingRestartTest` left versions under-protected in 2 of 400 seeds, and had been narrowed to hide that.
- A block stays allocated until over half of it has retired, while puts refill the freed bytes. After seven rounds of retiring every second version of 33 KiB,
  10 to 28 of about 200 versions of an ordinary stream stayed under-protected. This case was unknown; a test for the first one found it.

## Options

| Option | Verdict |
| --- | --- |
| The floor of joined nodes counts whole sectors | 3 of 400 seeds instead of 9 of 377. It helps only nodes that have joined. |
| A put is charged a block of its own | Sound for the first case only, and 100-byte objects would lose over nine tenths of their capacity. |
| Merge whenever the unused bytes exceed a sixteenth of the free space, as holes are punched | Rejected on paper. A consumer that drains a full disk leaves every block partly retired, and each byte could be written up to 16 times. |
| **Merge after a repair or restore was refused** | Chosen. Puts and drains pay nothing. |

A pass takes the blocks of which over a sixteenth is unused, in file order, and writes up to 1 MiB at a time. It omits a write that would free nothing, and ends once it has freed
a sixteenth of the disk. If spill has filled the disk, other replicas first move to RAM, but only if the merge can free a sector: the last block of a merge stays underfilled. Durable replicas get blocks of their own, because admission counts on moving the others to RAM.

`PackCompactor::RewriteBlock` could not be used. It writes the first copy alone, and a write that finds no space leaves its copies suspect.

## The reserve was missing too

With merging alone, both seeds still failed: the disk had 8 kB free instead of the 91 kB that repair must leave, so no merged block fit. A copy that waited for the next batch counted as
being written, but had no disk space yet, so concurrent repairs were admitted against the same free bytes. That could also take the next stage's reserve. Such copies now count as unwritten.

| Failed seeds | Neither | Only merging | Only the count | Both |
| --- | --- | --- | --- | --- |
| `RollingRestartTest`, seeds 157 and 320 | 2 | 2 | 1 | 0 |
| `PartlyRetiredBlocksAreMergedUntilTheRepairFits`, 3 seeds | | | 3 | 0 |
| `AgedSpaceWithDurableAndSpilledReplicasIsRepaired`, 100 seeds | | | 2 | 0 |

With both, and its 6 KiB objects restored, `RollingRestartTest` passes seeds 1 to 3,000. A variant with only durable streams and six sizes from 1,000 bytes to 16 KiB passed 600 seeds, and the two tests in the last rows 400 each.
One seed in 1,500 had failed for another reason: the test expected a refusal after a fixed 10 s, before its client had made three attempts. It now waits for one.
A merge for a refused restore uses the same code, and has no test of its own.
