# A week of failures in one run

## Problem

A week brings up to 90 node failures. Each leaves traces: an incarnation, fenced claims, voter
changes, connections. A leak per failure or per version does not show in a short test.

## Method

`benchmarks/soak.py --minutes 22`: 16 nodes in 4 racks on 3 cores of a busy shared machine. The plan
was 45 minutes; I started too late, and kept the 90 failures. They alternate between a freeze and a
kill, and each lasts until the node is dead and repaired. One rack never fails, because a restart
would reset a leak. Four clients on it put, verify and acknowledge versions, which then retire.

## Result

672,937 cycles, every payload correct, no failed call, and exactly 90 declared deaths.

| Seconds | Failures | Put to delivery: p50, p99, max (ms) | Private memory of the 4 stable nodes (MB) | Their descriptors | All disks (MiB) |
| --- | --- | --- | --- | --- | --- |
| 88 | 6 | 4.14, 20.4, 430 | 31.1 | 356 | 50 |
| 264 | 18 | 3.64, 14.8, 400 | 48.4 | 375 | 91 |
| 440 | 30 | 3.44, 11.3, 210 | 58.9 | 358 | 78 |
| 616 | 42 | 2.85, 9.9, 410 | 61.2 | 391 | 83 |
| 792 | 54 | 3.71, 51.3, 280 | 61.5 | 351 | 67 |
| 968 | 66 | 3.49, 14.6, 220 | 64.4 | 375 | 87 |
| 1144 | 78 | 3.10, 9.4, 210 | 70.7 | 370 | 77 |
| 1320 | 90 | 4.17, 15.9, 220 | 70.7 | 385 | 87 |

The table has every second sample. Over all of them, the worst p99 was 51 ms and the maximum 570 ms.
Latency, descriptors and disk level off within five minutes. The evidence for memory is weaker: it
grew by 28 MB up to 440 s, by 12 MB in steps during the next 700 s, and not at all in the last 180 s.

My explanation is that voters collect on the nodes that never fail, and that each shard replica has a
bounded deduplication window and log. I did not record the voters over time, so the run does not rule
out a leak of up to about 50 kB per failure and node. The next step is the full 45 minutes, with the
number of groups on the stable rack in each sample.
