# Hand-offs during a repair

## Problem

In `rostrum bench repair`, the hand-off p99 during repair should be within 1.25 times that of the steady state. The
[earlier runs](repair-scheduling.md) had overlapped in time. One run alone gave 1.68 s against 1.09 s, with a p50 of
1.01 s against 0.69 s, so the overlap was not the cause. A consumer's link needs 0.72 s for its three snapshots.

The history and a trace of each put's targets showed three causes. The burst comes 4.8 s after the failure, so
elections are long over.

| Cause | Evidence | Change |
| --- | --- | --- |
| A repair chunk fills a link's queue for 105 ms, and a commit crosses about ten queues. | An acknowledgement took 93 ms instead of 14. | `SendWindow` limits a repair stream to about 4 ms of its path, or two segments. |
| A put under 64 MiB went to the consumer of the name's previous version, although the failure had moved the name. | Deliveries to the resumed consumers followed their puts by up to 0.7 s. | A put asks the shard if the name's last put took 100 ms. It waits for up to a third of that time, because a 50 ms timeout expired in the leader's own queue. |
| A put hedged a consumer whose replies queued behind the put's own chunks. | A standby target was added at 202 ms, without any failure. | A target that is receiving gets a longer hedge timeout. |

## What each change gained

Runs with `--periods 4 --fault-period 3`, and faster links while the retained versions were put; one at a time, on 16
cores of a busy 32-core VM. A burst has 30 hand-offs, so its p99 is its worst. The variants did not alternate.

| Variant | Hand-off p50 | Worst |
| --- | --- | --- |
| None of the changes (a full run) | 1.01 s | 1.68 s |
| All but the send window | 0.81 s | 2.22 s |
| All but asking the shard | 0.89 s | 1.56 s |
| All but the longer hedge timeout | 0.74 s | 0.95 s |
| All (three full runs) | 0.72, 0.73, 0.72 s | 0.90, 1.11, 0.83 s |

The hedge timeout's gain is within the noise; only the trace supports it. A fourth full run, before the window polled
less often, gave 1.10 s against a steady 1.02 s.

The window costs CPU, because no event reports an acknowledgement and the sender polls `SIOCOUTQ`. The 90 nodes used
14 CPU-s during the repair before these changes, 22 with all but the window, 36 to 41 with a poll every millisecond, and
31 with a poll interval that follows the path. With 8 nodes, 500 MB/s links and 30 MB objects, repair took 1.34, 1.22
and 1.25 s with the window, and 1.46, 1.10 and 1.26 s without (`ROSTRUM_SEND_WINDOW=0`), alternately.

## Keeping the source's link busy

The window at first lengthened the repair. The table gives its time beyond what the busiest source's link needs.

| Transfers per source and shard | Slots at a producer | Order of the slots | Excess |
| --- | --- | --- | --- |
| 2, without the window | 1 | Any | 0.95 s |
| 2 | 1 | Any | 1.34 s |
| 2 | 2 | Any | 1.19 s |
| 3 | 1 | Any | 1.61, 1.83, 2.10 s |
| **3** | **2** | **Oldest read first** | **0.96, 0.97 s**; 0.77, 1.19, 0.64 s in full runs |

We had expected a third transfer to help by itself. But the twelve transfers of a source then shared its link and all
ended after about 3 s, so the shard with the most versions started its others late, and
[hedges](repair-hedging.md) fired for transfers that were only waiting.

## What failed

- **The same window for the foreground.** It removed nearly every retransmission (500 instead of 19,000 while the
  retained versions were put). But a put then competes with repair on equal terms: the worst hand-offs took 1.16 and
  1.01 s. A broadcast, or another job's TCP, would starve it.
- **Smaller chunks** were not built. The chunk size is fixed at the put, so every hand-off would pay for them.
- **Keeping targets off the voters** was not built. Voters and consumers are about 30 of the 90 survivors, and the
  other 60 downlinks alone would need 4 s.

## What limits it now

The worst hand-off of both runs that reached 1.1 s had its producer and its consumer in the same rack. Such a put
needs a replica elsewhere, and the consumer fetches only after the commit, through a link that its other two snapshots
have filled. It took up to 1.27 s after the repair, too. A group prefers a member in another rack, but the last name
to be assigned has no choice, and nothing swaps two names. Next we would let such a consumer fetch before the commit.

## Runs of a rack's repair

`rostrum bench repair`: one of 10 racks fails silently, with 100 nodes on 2.5 MB/s links and 600 MB to repair.
Three runs, one at a time, on 16 cores of a busy, shared 32-core AMD EPYC VM. Nothing was lost or refused, and every
snapshot was delivered.

| | Measured | Target |
| --- | --- | --- |
| Detection | 4.21, 4.24, 4.10 s | |
| Repair after that | 4.85, 5.03, 4.24 s | 5.46, 5.40, 5.32 s, twice the limit of all spare bandwidth |
| Hand-off p50 during repair, relative to steady state | 1.06, 1.06, 1.05 | |
| Hand-off p99 in steady state | 0.84, 0.84, 0.77 s | |
| Hand-off p99 during repair (the worst of 30) | 0.90, 1.11, 0.83 s | |
| The same, relative to steady state | 1.07, **1.32**, 1.09 | 1.25: **missed in one run** |

The busiest source's link alone needs 3.6 to 4.1 s. The miss is one hand-off whose producer and consumer share a rack,
so that it takes two transfers in sequence; the next worst of that run took 0.81 s.

If two of ten targets are 20 times slower than the others, a repair for which the source's link needs 8 s takes 8.6 s
in the median and at most 14.1 s (`SlowRepairTest`, 40 seeds in simulated time).

With the producers' links saturated, repair took 23 s (one run of an earlier version, with `--nodes 20 --racks 5 --simulation-ranks 8
--analysis-ranks 8 --training-ranks 1 --snapshot-size 8MB --period 3s --periods 20 --fault-period 2 --retained 3
--ram 200MB`).
