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

## Moves that gained nothing

With the capacity rule, 58% of the stall's objects fit on the consumers' nodes, so the limit is 1.42 and the target 1.56. The first case had risen to 2.03 to 2.05. A trace of every fetch of its 216 puts found:

| Further transfers | Before | After | Cause, and change |
| --- | ---: | ---: | --- |
| Overflow moves | 76 | 0 | With objects of 12% of the RAM, a node at 50% passes 70% with its own next object and one standby, while its disk is already writing that excess. Below 85%, a move now waits up to 2 s for writes that cover the excess. |
| Rebalancing moves | 33 | 0 | A consumer's full node moved unread versions away to make room for the next delivery, and fetched them again after the stall. A refused delivery now starts no rebalancing while the node still holds its previous one. |
| Reads after the stall | 126 | 92, 93 | 90 versions do not fit. |
| Network bytes per byte | 2.03, 2.05, 2.05 | **1.45, 1.46** | |

The two changes were measured only together. I had planned to compare the disk's measured rate with the arrivals, but the bytes that are being written need no estimate, and a hung disk meets the timeout.

The slow disks of `bench spill`, in two alternating pairs of runs with the stall above: 1.90 and 1.97 bytes per byte before, 1.83 and 1.70 after. Put p99 during the stall was 54 and 22 ms before, and 101 and 17 ms
after, at a load average of 160, which was as noisy outside the stall.
