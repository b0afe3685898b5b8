# Pacing spill so that commits stay fast

## Problem

Every put waits for a sync of the consensus log, which shares a disk with spill. The first design
only limited spill to 2 MiB in flight. A script that syncs a log beside a direct writer showed that
this is enough for a bare device, and useless under a rate limit. One run each, on a busy machine:

| Disk | Writer | MB/s | Log sync p50 | p99 |
| --- | --- | --- | --- | --- |
| Bare | None | 0 | 0.9 ms | 7.3 ms |
| Bare | 1 MiB in flight | 1,479 | 1.4 ms | 8.6 ms |
| Bare | **2 MiB in flight** | 2,203 | 2.0 ms | 7.8 ms |
| Bare | 4 MiB in flight | 2,268 | 432 ms (unexplained) | 558 ms |
| Bare | 16 MiB in flight | 3,583 | 15.5 ms | 29 ms |
| 40 MB/s cgroup | 2 MiB in flight | 40 | 197 ms | 208 ms |
| 40 MB/s cgroup | 128 KiB in flight | 40 | 85 ms | 104 ms |
| 40 MB/s cgroup | **Paced at 90%** | 36 | 1.3 ms | 6.3 ms |
| 40 MB/s cgroup | **Paced at 95%** | 38 | 2.7 ms | 8.3 ms |

The limiter grants a budget every 100 ms. Once that is spent everything waits, however short the
queue. Only a rate below the limit helps, and a node does not know the limit.

## Design

1. Spill runs at the rate that would remove its excess in a second, so a node that keeps up stays
   below the limit.
2. A node that does not keep up sees slow writes. It times four of the limiter's periods, and then
   stays at 93% of that rate. Another process's burst looks the same, so the first ceiling lasts 1
   to 2 s, and a confirmed one up to 32 s.
3. A paced write is at most 20 ms of the rate. Its separate gain was not measured.

## Results and wrong guesses

Put p99 before and during the stall, in short runs of `bench spill` at a load average of 70 to 120:

| Variant | p99 before / during, ms | Busiest disk, MB/s |
| --- | --- | --- |
| First pacer, 12 MB objects | 30 / 85 | 40.0 |
| Ignoring slow writes while a ceiling holds | 29 / 36 | 26.6 |
| Full rate while overflowing, 4 MB objects | 24 / 25 | 37.4 |
| Final, 2 MB objects, three runs | 105 / 64, 35 / 38, 7 / 16 | 38.1 |
| `--unpaced-spill`, alternating with those | 6 / 28, 36 / 36, 6 / 19 | 39.6 |

- The first pacer never paced: the second write in flight finished slowly just after the ceiling
  was set, and started the next measurement.
- With that fixed, the producers' disks fell to two thirds of their rate, because each overflow
  lowered the excess from which the rate is computed.
- The expectation was that `--unpaced-spill` would cost 100 ms per put. In this workload it is within
  the noise. Only two disks are always saturated, and a commit needs three of five voters. Pacing
  stays the default for the case in which most voters spill at once, at a price of 4% of the rate.
  With all six 10 MB/s disks of a space saturated, put p50 was 7.7 and 26 ms paced (7.6 and 18 ms before
  the stall), and 32 and 53 ms unpaced (4.4 and 5.4 ms before). The p99 was no better, 93 and 204 ms
  against 118 and 123 ms, probably
  because the first measurements of the ceilings coincide.

## The 60 s stall with and without other load

`rostrum bench spill --fio`, three runs each. The overloaded VM had load averages of 127, 52 and 76.

| | 16 cores of an overloaded VM | An otherwise idle 32-core VM |
| --- | --- | --- |
| Put p99 before / during, ms | 32 / 56, 17 / 12, 11 / 274 | 5.7 / 7.1, 7.9 / 31.3, 19.4 / 25.9 |
| Ratio (target 1.2) | 1.78, 0.68, 25 | 1.24, 3.96, 1.34 |
| Spill, busiest disk, MB/s | 37.4, 37.5, 35.8 | 37.5, 38.0, 37.5 |
| Writes per replica | 1.00, 0.99, 1.18 | 0.99, 0.99, 1.00 |

The third overloaded run shared the physical disk with four fault-test clusters. It wrote 25 GB
instead of 18 GB, which suggests that analysis fell behind, so that its input spilled too. That was
not confirmed, and did not recur on the idle VM.

The p99 misses had been attributed to the load, but all three runs on the idle VM miss too. CPU
contention on its host does not explain the worst: the VM's cores waited 0.2 s in that run, against
8.9 and 86 s in the others. The host's disk latency was not recorded.
[spill-put-latency.md](spill-put-latency.md) traces the slow puts, and changes points 2 and 3 of the design.

## Reads

Reads had their own 4 MiB in flight beside the 2 MiB of writes, and a sync waits for both.

| Option | Verdict |
| --- | --- |
| Start no job while a sync runs | Constant commits would starve a drain. |
| Pace reads at the write ceiling | A cgroup limits the two separately, so a drain would lose rate for nothing. Not built; a volume with one budget for both still needs it. |
| **Share 2 MiB while the log is in use and a job takes over 2 ms** | Chosen. It is the depth that the first table found for writes. A node without a log, or a device without a queue, is not limited. |

`benchmarks/puts_during_spill.py` has three nodes on one shared virtual disk. Three alternating runs at a load average above 200, in ms:

| p99 | Small put, before | Bare sync | Small put, after | Bare sync |
| --- | --- | --- | --- | --- |
| Steady | 19, 62, 7 | 13, 48, 5 | 12, 22, 12 | 10, 17, 12 |
| Spill | 27, 60, 24 | 15, 40, 15 | 17, 25, 16 | 12, 17, 11 |
| Drain | 115, 38, 33 | 74, 26, 35 | 38, 28, 61 | 33, 22, 36 |

The drain took 0.7 to 1.0 s before and 0.8 s after. The other load on that disk exceeds any difference, so **the gain is not shown**; only the depth is, by `DiskQueueTest`.
A put stays within twice the bare sync in both, since it waits for the sync in progress and then for its own.

### Yielding to a running sync

A later prototype had the log threads report each sync. Reads and spill writes of 256 KiB or more did not start meanwhile, for a bounded share of the time, so that constant commits
could not starve a drain. Three alternating runs at a load average of 120 to 340, with a share of a half:

| During the drain | Without | With |
| --- | --- | --- |
| Small put p99, ms | 39, 151, 249 | 206, 56, 193 |
| Bare sync p99, ms | 33, 84, 99 | 115, 41, 151 |
| Duration, s | 0.8, 1.5, 1.9 | 2.9, 2.1, 2.3 |

The drain was slower each time and no gain showed, so it was dropped. The comparison on an idle machine failed, because its backlog exceeded the usable capacity. In one run with the logs in RAM (`--spill-dir`),
the p99 was 6.3 ms before the spill and 7.2 ms during the drain, so the tail is the log's device and not the node.
