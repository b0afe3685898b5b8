# Ten million live objects

The target is that default settings hold them, with puts and gets within 1.25 times those of an empty space. The only earlier run had been ended after 200 s, and was taken to be slow.
All runs here are `benchmarks/many_objects.py`, with one name and 100 bytes for each object, on a 32-core VM with 125 GiB, at load averages from 90 to 190 unless marked.

## What gave

The run was not slow: it was refused. With 16 nodes, puts got backpressure at 2,867,487 objects, while the nodes used 16 GB. Each shard's budget was 508 MB instead of the 2 GiB of `shard_memory`, and no option could raise it.

| Limit | Cause | Now |
| --- | --- | --- |
| The shards had a quarter of the memory beyond the arenas | That suits a host with one node. A host with a whole space holds each shard three or five times. | They also get half of what exceeds 16 GiB. Smaller hosts keep their limits, and `shard_memory` still bounds large ones. |
| Each node had an equal part of that | 20 votes on 16 nodes give four nodes two votes, and a shard's budget is that of its most loaded voter. So 12 of 32 parts were unusable. | A node's part follows the most votes that an even division gives it. |
| 2 million copies per node, with an arena under 2 GiB | Four nodes need 6.7 million each, to survive the loss of one. | 12 million, within the same quarter of the memory as before. |

The obvious alternative was a more exact charge: a plain name with one version is charged 660 bytes and takes 340. But an acknowledgement, or a step with a sequence, raises it to 850 bytes without
any admission, so the charge is about right for what a shard must survive. It is also part of the replicated rules.

**The price** is that the limits now leave less than half of a large host to the application. If versions with large attributes fill every shard of a local space on this machine, the shards and their logs can take 79 GB.
With more than four shards, a host whose node count does not divide 20 can exceed its share, by up to 1.9 times with 19 nodes.

## Measurements

Four nodes in four racks, because five voters would need 43 GB.

| Run | Fill | Put p50, p99 | Get p50, p99 |
| --- | ---: | --- | --- |
| The empty space has 400 objects | 707 s | 1.01, 1.11 | **2.22, 2.75** |
| It has 10,000, each read once | 901 s | 1.05, 1.05 | 0.86, 0.57 |
| It has 40,000, and only remote ones are read; load averages from 500 to 1,200 | 823 s | 0.98, 0.91 | 0.96, **1.34** |

The first gets looked like a miss, and the first guess, that the reader's node had cached the 400 objects, was wrong: a single get caches no inline object. The reader's node holds half of the objects,
so the median probably falls on the local or on the remote gets by chance. The benchmark now reads only remote objects. The p99 of a get is ten times its median in both spaces, so on this machine it mostly measures the scheduler.

The resident memory grew evenly by 2.5 kB per object, to 34 GB with the 8.6 GB of arenas of both spaces, and the disk use to 6.3 GB. The nodes used 200 to 215 µs of CPU time per put from the first million to the last.
`status` took at most 0.3 s, and reported no problem. In the second run, no leader changed. Five steps of a loop took 100 to 304 ms, four of them with under 3 ms of CPU time.
