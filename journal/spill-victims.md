# Which replicas leave RAM

## Problem

A stalled consumer resumes with its oldest version, which is the one that LRU evicts first.

## Design

Each node links its unconsumed replicas of a name in commit order. A replica's next use is estimated
as the time for which the first of them has waited, plus its distance from the first. Simply taking
the newest would spill a prompt stream beside a stalled one. The estimates change with every step of
a consumer, so victims are the best quarter of a sample of 64, and there is no priority queue.

## Results

`rostrum bench spill --ram 96MB --snapshot-size 2MB --reduced-size 2MB --period 50ms --periods 340
--stall-period 101 --stall-duration 12s`, in three alternating rounds at load averages of about 90,
120 and 45. The first round predates read-ahead at the holders.

| | Next use | `--lru-eviction` |
| --- | --- | --- |
| Put p99 during the stall, ms | 64, 38, 16 | 208, 190, 201 |
| Written, GB | 3.31, 3.28, 3.27 | 4.68, 4.96, 3.59 |
| Read back, GB | 1.46, 1.41, 1.42 | 2.32, 2.72, 1.88 |
| Time to drain, s | 7.2, 5.8, 4.9 | 9.8, 10.8, 5.8 |

Next use reads 25% to 48% less, as expected. The difference in put time was not expected, and its
cause was not isolated. The policy also chooses what overflows, and a replica moves only if its
estimate exceeds a second. Under LRU that estimate is its age, and a producer's arena here fills in
about that time, so LRU probably delays overflow.

## At the default sizes

`rostrum bench spill --periods 230 --stall-period 51 --stall-duration 18s`, in three alternating rounds on
a busy VM, after the changes of [spill-put-latency.md](spill-put-latency.md):

| | Next use | `--lru-eviction` |
| --- | --- | --- |
| Put p99 during the stall, ms | 16, 9, 40 | 18, 7, 33 |
| Written, GB | 4.50, 4.49, 4.50 | 4.66, 4.66, 4.66 |
| Read back, GB | 1.72, 1.70, 1.73 | 2.12, 2.17, 2.15 |
| Time to drain, s | 7.0, 6.2, 6.5 | 9.1, 6.8, 8.1 |

The difference in put time is gone with twice the arena, which supports that explanation. Next use reads
20% less and drains 9% to 23% sooner. It saves at most the size of the RAM, so its share falls as the
stall grows.
