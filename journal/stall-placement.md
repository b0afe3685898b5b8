# Where replicas go during a stall

When analysis stalled at [full size](time-at-full-size-0.3.md), 76% of the deliveries took a second transfer, and the network carried 2.2
bytes per byte put. Protection and delivery need 2 minus the share that fits on the consumers' nodes.

**Cause.** A consumer's node declined a replica once half of its RAM was unwritten and the name had two unread versions. It
therefore never spilled, and its disk stayed empty. Each later version went to a standby, and came from there after the stall.

## Options

`rostrum bench campaign` with the full size's proportions: 18 producers, 6 consumers and 30 nodes, 3 MB objects, `--ram 25MB --disk 80MB`,
20 MB/s links, and a stall of 12 bursts. 61% of the stall's objects fit on the consumers' nodes, so the limit is 1.39. The figures leave
out the two bursts before the stall. The last two columns are `rostrum bench spill --stall analysis --stall-duration 8s --ram 64MB`,
whose disks take a quarter of what a consumer receives.

| The consumer's node | Network bytes per byte | Slow disks: network | GB written |
| --- | --- | --- | --- |
| Declines at 50% (before) | 2.12, 2.12, 2.15 | 2.12, 2.09 | 5.05, 5.24 |
| Declines only a replica that would overflow, at 70% | 1.81 | 1.96, 1.97 | 5.41, 5.47 |
| The same, and spills down to 20% once a name has two unread versions | 1.75, 1.61 | 1.91, 1.95 | 5.20, 5.32 |
| **The same from one unread version** | **1.63, 1.65** | **1.93** | **5.33** |
| The same, and every node spills down to 20% after an overflow | 1.53, 1.53, 1.54 | 1.90, 1.94 | 5.71, 5.92 |

The higher limit alone is not enough. Spill stops at 50%, and one burst of three objects is 36% of the RAM, so most of each burst was still
declined. Early spill costs no read, because written replicas stay in RAM until that is needed.

The last row avoids more moves, but writes 10% more where disks are the bottleneck, because it also spills versions that are about to
retire. I kept the row before it.

## What remains

A trace of the third row found 37 overflow moves in 216 puts. With objects of 12% of the RAM, a node at 50% passes 70% with its own next
object and one standby, although its disk writes that excess within milliseconds. A move should depend on the disk's measured rate and not
on a watermark. The rest is versions that changed their member after their transfer.
