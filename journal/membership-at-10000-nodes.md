# The cost of a membership change at 10,000 nodes

**Simulated**, with `membership_benchmark`: the CPU time of the longest loop step, as the median of nine, on a loaded machine. I13 allows 10 ms.

| 10,000 nodes, 32 shards | Before | After | Cause |
| --- | --- | --- | --- |
| Controller: a voter dies | 24.6 ms | 3.2 to 3.8 ms | Placement scanned every node for each voter of each group. It now scans only for a missing voter, with the same result. |
| Controller: 1,000 nodes rejoin | 26.1 ms | 4.6 to 6.6 ms | The same. It also encoded its whole map for its own control plane. |
| Controller: 100 new nodes join | Not measured | 15.5, then 7.3 ms | Each insertion moves half of a flat map, so the batch now yields. |
| Any node: one node rejoins | 7.7 ms | 3.3 to 4.2 ms | Three passes looked up every entry by binary search. |
| A shard's leader: the map update | 2.8 ms | 1.2 to 1.5 ms | The same |

What remains on every node is one copy of the map and two sorts for the rings. Sharing unchanged entries between maps would change the container that all modules iterate, and was not needed for the limit.

**Wrong guess.** A restart of every node was expected to send many whole maps, because the history held only 512 entries. Before any change, a node received 5.5, 4.1, 4.4 and 4.4 times the map at 250, 500, 1,000 and 2,000 nodes: the map
once, and each delta from three neighbors. That is linear per node, and did not improve (5.5, 4.2, 5.1, 4.7). Only a node that misses a flood of over 512 entries fetched the whole map, so the history now also
has one entry per node. The total stays quadratic, because every node needs every entry. The simulator cannot hold the restart of 10,000 nodes, each with its own map.

Refuted suspicions no longer cost a scan per merge. They still travel in a sync, about 25 bytes per node that was ever suspected: without them, an observer would report in a round that the others ignore.

## Simulated runs with 2,000 and 10,000 nodes

`build/release/bin/simulated_scale_benchmark --nodes N` runs whole nodes in the
[simulator](../docs/simulation.md), in racks of 40 with default settings. The rack of the controller's leader
then fails silently. **These figures are simulated**, from one seed each. They include network delays
and timers, but no processing time, and the objects are too small to take time to copy. Rates count
messages sent and received in a node's busiest second.

| | 2,000 nodes, 16 shards | 10,000 nodes, 32 shards |
| --- | --- | --- |
| Idle: busiest node; median node | 144; 64 | 144; 64 |
| Five puts on every node at once: busiest; median | 4,418; 104 | 11,169; 104 |
| During the rack failure: busiest; median | 562; 120 | 405; 124 |
| Every node suspects the whole rack | 0.46 s | 0.45 s |
| Every node knows the new leaders | 0.39 s | 0.46 s |
| Every map lists the rack as dead | 4.00 s | 3.98 s |
| Every version is protected again | 4.01 s | 4.00 s |

`build/release/bin/membership_benchmark` gives the CPU time of the longest loop step that a membership change causes, also **simulated**, as the median of nine.

| | 2,000 nodes | 10,000 nodes |
| --- | --- | --- |
| On any node: one node rejoins; a tenth of the nodes | 0.7; 0.8 ms | 4.2; 5.1 ms |
| On the controller's leader: a voter dies; a tenth of the nodes rejoins | 0.5; 0.6 ms | 3.8; 6.6 ms |

When every node restarts, each receives 4 to 6 times the encoded map, from 250 to 2,000 nodes.
