# A drain of a domain's only large node stops the puts

Five of about 5,000 seeds of `SystemSimulationTest` failed at commit c3ffcdd, because a put of 10 bytes got backpressure within the tolerance.

**Cause.** Each seed drains the only large node of a rack, and leaves 2*f* + 1 racks, one of which has only a node of 256 KiB. A drained node is no
longer a member. After a further failure the small rack needs a replica of every version, so the [capacity rule](../capacity-rule.md#unequal-survivors) counts no
rack as larger than that one. The free 47 MB of a large node do not help. No data is lost.

| Seed | *f* | Drained large nodes | Limit of a rack | Versions of 66 kB | Why no *f* + 1 racks take the put |
| --- | --- | --- | --- | --- | --- |
| 654 | 2 | n1 | 129 kB | 5 | They exceed the usable 191 kB. |
| 4309 | 2 | n0, n1 | 147 kB | 7 | They exceed the usable 218 kB. |
| 7424 | 1 | n2 | 164 kB | 3 | The small node is dead too, so both other racks hold all three. |
| 2459 | 1 | n1 | 143 kB | 2 | The small node has no disk, so the durable put needs both large nodes. One version is durable too, so at least one of them holds both. |
| 6746 | 2 | n2 | 147 kB | 3 | Three racks are full with two or three replicas each. Rebalancing would take either other rack above three quarters of its limit: one has such a replica, and the other small durable ones, of 8 kB each on disk. |

The last two are below the usable capacity, within the documented loss for objects above 1/30 of a node's capacity. A small node beside a large
one has its proportional part of the rack's limit, which explains the messages with a limit of 1 kB.

In seed 2459, the small node also refused a rebalancing move for lack of RAM, although it held only 2 kB of replicas. That move could not have admitted the put.
The likely cause is fragmentation: in another seed, one replica of 32 bytes made such an arena of 256 KiB refuse a large object, with all its free bytes counted as fragmented.

Later commits remap the seeds. When this was recorded, 291, 654 and 6746 failed. Seed 291 is like 2459, with both versions durable.

**What was wrong.** The limit is inherent, but `drain` checked only the number of remaining domains.

| Option | Verdict |
| --- | --- |
| Keep counting a drained node | It never returns, so puts would take more than can be repaired. |
| Refuse a drain that leaves less usable capacity than the live bytes | The controller needs the usage. It would not cover the last two seeds, nor puts after the drain. |
| Exempt such drains from the simulator's check | It could hide other refusals. |
| **Refuse a drain that leaves under a quarter of the usable capacity** | Chosen. The map suffices, so the controller also orders concurrent drains. Three racks of two equal nodes lose half with one node, which stays allowed. `--allow-capacity-loss` evacuates a failing host. |

`node-remove` is not refused: the node is gone already, and a loss is final only after its removal.

**Test.** `RegressionTest.DrainOfTheOnlyLargeNodeOfARackLeavesCapacityForAPut`.
