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
