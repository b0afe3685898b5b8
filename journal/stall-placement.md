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

## The group undid the placement

At full size, with the [assigner](group-assigner.md), a stall of 60 s was worse than in release 0.3: 91% of the deliveries took a second transfer, the network carried 5.1 TB for 2.15 TB put and 1.5 TB delivered,
and 22 of 200 members received nothing in the drain. The runs above had missed it; their consumers did not compute. Of the first three bursts, 86% of the replicas were on a member's node, but
a quarter of those were read there. From the fourth burst on, no member's node received a delivery at all.

| Cause | Change |
| --- | --- |
| After a stall, every forecast is wrong by a different amount: a member that has completed one version takes the 60 s for its service time. Whole backlogs moved between members that all had 36 versions waiting, and left the stored ones behind. | A large backlog moves only to a member that has nothing waiting. That needs no estimate, and by then the source has read its stored versions, which are the oldest. |
| The assigner expected a moved backlog until its predicted finish, which was minutes away. A member that had lost it again took no other. | The expectation ends once the member's reports must show the versions. |
| Stalled members are overdue and have the least weight, so one that happens to have no work got every name, although it did not poll either. That fits the fourth burst, whose reservations took 0.5 s and were hedged. | A member that has stopped polling is overdue too. The weights are equal while most members are overdue, and puts that leave a member that is behind fill another only to twice the mean. |
| A full node that refused one standby moved a quarter of its replicas away, unread deliveries included, although the put had succeeded on the next node. | It moves replicas only when it refuses one name three times, at most a second apart, as it does if the put finds no node. The object id cannot tell that: each attempt has another. Two refusals were too few (1.97 to 2.05 bytes per byte below), since a slow upload restarts once. |

`StallTest` has 300 MB objects and 200 MB/s links, in simulated time. These figures are for 20 members, whose links need 27 s for the versions that they did not store. The first three changes were measured together.

| Case | Bytes through the members' links per byte, before and after | Drain in s, before and after |
| --- | --- | --- |
| Stalled from the first burst | 1.48, 1.00 | 74.5, 36.2 |
| After three bursts | 1.31, 1.00 | 62.0, 36.7 |
| The same, polling for a thread pool | 1.01, 1.00 | 39.5, 28.0 |
| The same without the pool, and 12 further bursts, which need another 54 s | 1.36, 1.01 | 134, 93 |

On real sockets, with sizes and rates at a hundredth and the times unchanged, one run each at load averages from 100 to 230:

    rostrum bench campaign --nodes 30 --racks 10 --simulation-ranks 18 --analysis-ranks 6 --snapshot-size 3MB --reduced-size 30kB --model-size 100kB \
        --ram 25MB --disk 70MB --link-rate 2.5MB --compute-time 500ms --stall analysis --stall-period 1 --stall-duration 60s

| | Network bytes per byte | Drain, s | With `--stall-period 3 --periods 14` | Drain, s |
| --- | ---: | ---: | ---: | ---: |
| Before | 2.63 | 49.6 | 2.34 | 46.6 |
| The assigner's changes | 2.15 | 31.8 | 2.06 | 29.7 |
| And the rebalancer's | 1.78 | 31.5 | 1.66 | 32.1 |
| The same, counting three refusals instead of two of one object | 1.80 | 37.2 | 1.68 | 32.0 |
| Target, from the share that was stored on its consumer's node | 1.70 | 27.8 | 1.62 | 28.0 |

In the traces of the third row, every version that was not stored on its consumer's node is fetched once, and no other. Of the rest, 0.09 are trials of detours, which are a sixth of such a small object, and 0.05 the model and the reduced objects.

**What stands in the way of the drain.** A member reads its oldest versions first, and those are the stored ones, so its link idles for 9 s. Its RAM has room to prefetch two objects, which would gain 2.4 s.
Keeping the link busy would take draining one name to its end while the others wait, which delays every complete step.

`sent_bytes` also counts a client's download of a private copy from its own node. The ranks of `benchmarks/full_size` poll for a thread pool, and get such copies: on 28 nodes, that was about half of the drain's count.
The 5.1 TB above include some of it. The changes have not run at full size.
