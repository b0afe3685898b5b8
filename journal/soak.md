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

## The full 45 minutes, twice

Both runs had 90 failures and exactly 90 declared deaths, every payload correct and no failed call. They
shared 16 cores with compilers and tests (load average 40 to 250), which sets the latency tail.

| Minute | Shard voters on the 4 stable nodes | Their private memory (MB) | Their descriptors | All disks (MiB) | p50 (ms) | p99 (ms) |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 5 | 37, 41 | 309, 318 | 84, 94 | 3.0, 3.5 | 21, 14 |
| 9 | 5 | 43, 48 | 367, 366 | 76, 72 | 4.3, 3.2 | 21, 13 |
| 15 | 5 | 50, 56 | 357, 358 | 87, 82 | 4.4, 3.7 | 19, 16 |
| 21 | 5 | 50, 57 | 380, 381 | 82, 81 | 3.4, 3.4 | 15, 12 |
| 27 | 5 | 50, 57 | 354, 357 | 97, 88 | 3.9, 3.4 | 24, 14 |
| 33 | 6 | 54, 63 | 385, 382 | 79, 76 | 3.1, 3.9 | 20, 82 |
| 39 | 6 | 59, 68 | 409, 389 | 88, 84 | 3.3, 4.0 | 14, 41 |
| 45 | 6 | 58, 70 | 378, 370 | 90, 81 | 3.2, 2.4 | 15, 12 |

The worst sample had a p99 of 124 ms, and the slowest cycle took 0.78 s. Memory is flat from minute 15
until the rack gains a voter, so the explanation above holds for that step. It does not cover the growth
before minute 15, so the second run also preloaded a library that logs `mallinfo2` every 5 s:

| Stable node | Allocated bytes, minimum per 5 minutes, from minute 5 to 45 (MB) | Heap size at the end (MB) |
| --- | --- | --- |
| n0 | 4.13, 4.12, 4.23, 4.22, 4.32, 4.43, 4.39, 4.50 | 11 |
| n4, which has the step | 3.90, 3.92, 4.01, 4.06, 4.14, 4.28, 8.00, 8.25 | 17 |
| n8 | 4.05, 4.05, 4.06, 4.16, 4.18, 4.15, 4.18, 4.16 | 18 |
| n12 | 6.31, 6.42, 6.38, 6.76, 6.84, 7.01, 6.99, 6.73 | 25 |

So most of the resident growth is free memory that the allocator keeps after a peak. Allocated memory drifts
by at most 0.6 MB per node over a week's failures. I did not find out whether that is a leak or a pool that fills.

A third run, after the executable had changed to jemalloc, confirms the allocator's part. The stable nodes used 53,
55, 52, 51, 50, 60, 60 and 57 MB at the minutes of the first table, with the sixth voter again from minute 33.

## The run of 45 minutes

`benchmarks/soak.py` ran 876,486 put, acknowledge and retire cycles through 90 node failures in 45 minutes,
on 16 nodes of a busy 32-core AMD EPYC VM, with no failed call and no false death. The four nodes that never failed used
47 to 62 MB in total and 310 to 406 descriptors, and all disks held 67 to 103 MiB; all three leveled off.
Latency p50 was 2 to 5 ms, except for nine minutes at a load average above 300, when it reached 148 ms.
The slowest cycle took 1.1 s.
