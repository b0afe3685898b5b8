# What detours, the assigner and the hedge rule gain together on one machine

`benchmarks/uneven_campaigns.py --jobs 14`, then the loopback benchmarks, on an otherwise idle 32-core AMD EPYC virtual machine on a shared host. Three alternating runs each of
d640a50 and of the policies of 0.3 with the same benchmark. The host withheld the virtual CPUs for 2 to 25 s of the old runs and for 20 to 121 s of the new ones,
so the comparison is biased against the new code by an unknown amount. Fourteen spaces at once also disturb one another. The entries on
[chunk paths](chunk-paths.md), the [assigner](group-assigner.md) and [hedging](put-hedging.md) have what each gains by itself. The figures of the new code's
uneven cases are [below](#runs-of-the-uneven-cases).

| Worst hand-off of bursts 6 to 16, in seconds | Limit | 0.3 |
| --- | ---: | --- |
| Even links | 0.80 | 1.99, 1.94, 2.11 |
| Links from 0.5x to 1.5x | 0.89 | 8.6, 14.3, 9.3 |
| Two zones | 0.90 | 14.2, 20.8, 15.6 |
| 15% slow paths | 0.80 | 42.5, 39.6, 35.3 |
| 5% cut paths | 0.80 | 2.2, 3.7, 2.0 |
| A slow link | 1.00 | 60, 20, 52 |
| A lossy link | 0.80 | 25.7, 15.4, 32.7 |
| Only small packets | | Never finished |
| Cut from a leader | 0.80 | 2.8, 0.9, 4.0 |
| A throttled node | 0.80 | 2.7, 2.0, 2.0 |
| A frozen member | 1.00 | 12.2, 12.7, 12.0 |
| A member is killed; leaves; is 40% slower | 0.84; 0.84; 0.78 | 2.0 to 2.5, growing |

| Loopback | 0.3 | d640a50 |
| --- | --- | --- |
| 300 MB hand-off, p50 in ms | 28.1, 29.4, 30.3 | 30.0, 32.1, 35.6 |
| 30 MB | 7.1, 6.1, 7.1 | 6.4, 7.1, 7.3 |
| 1 MB | 2.9, 2.9, 3.2 | 2.7, 2.9, 3.1 |
| 4 KiB | 2.1, 1.8, 1.9 | 1.7, 1.9, 2.1 |
| 4 saturated pairs of 30 MB, GB/s | 9.3, 10.5, 10.3 | 10.1, 9.3, 7.1 |
| The same, CPU-s/GB | 1.62, 1.62, 1.56 | 1.72, 1.80, 1.74 |
| The campaign, steady p50 in ms | 82, 83, 88 | 90, 97, 101 |
| Its worst hand-off through a silent failure, in ms | 145, 133, 151 | 120, 149, 145 |
| Small puts per second | 78,500, 68,300, 84,900 | 74,400, 81,700, 66,700 |

## What got worse, or did not improve

- **Large hand-offs on loopback take 7% to 17% longer**, and saturated pairs use 6% to 12% more CPU time. The cause is not traced.
- **A throttled node costs more than before:** 3.1 to 5.3 s against 2.0 to 2.7, although `status` now names it.
- **Two zones gain nothing.** Detours cannot avoid the shared link, and the assigner's rates belong to members, not to pairs.
- **With only small packets, neither version finishes.** The faulty node's analysis rank probably cannot put its reduced object, and so never acknowledges. This was not traced.

## With transfer progress, degraded links and the receive window

Commit ec91a983 against 63561fc, alternating on an otherwise idle 32-core VM, seven cases at a time. Worst hand-off from burst 6, in seconds.
The changes landed together, so this does not separate their gains; [the assigner](transfer-progress.md), [degraded nodes](degraded-nodes.md) and [the window](receive-window.md) have their own runs.

| Case | 63561fc | ec91a983 |
| --- | --- | --- |
| even | 2.27, 1.84, 1.43 | 0.81, 0.82, 0.81 |
| uneven-links | 0.94, 1.12, 1.33 | 0.94, 0.93, 0.99 |
| zones | 18.9, 20.3, 10.3 | 1.36, 3.93, 2.09 |
| slow-paths | 2.32, 3.04, 2.23 | 2.05, 1.21, 1.07 |
| cut-paths | 2.22, 1.87, 2.77 | 0.81, 2.06, 0.82 |
| slow-link | 7.42, 10.1, 8.51 | 1.46, 1.45, 1.39 |
| lossy-link | 4.82, 4.65, 4.26 | 2.15, 1.47, 1.36 |
| small-packets | Never finishes | Never finishes; fixed afterwards |
| cut-from-leader | 1.83, 1.84, 1.53 | 1.16, 0.82, 0.82 |
| throttled-node | 5.81, 2.96, 3.16 | 1.29, 1.22, 1.34 |
| frozen-member | 2.70, 3.86, 3.90 | 1.35, 1.49, 1.50 |
| kill-member, leaving-member, slow-member | 0.89 to 0.90 | 0.89 to 0.90 |

The same cases on a host with a load average of 400 to 550 took up to 12 s with either commit, so figures from such a host say little.

`rostrum bench handoff` on loopback, commit 9740394e against release 0.3, in three alternating runs on such an idle VM:

| Size | 0.3: p50 in ms | CPU-s/GB | 9740394e: p50 in ms | CPU-s/GB |
| --- | --- | --- | --- | --- |
| 300 MB | 28.2, 33.0, 32.9 | 0.79, 0.94, 0.96 | 37.2, 37.0, 39.2 | 1.00, 1.01, 1.03 |
| 30 MB | 6.2, 7.6, 8.2 | 1.07, 1.38, 1.47 | 7.3, 8.6, 7.5 | 1.33, 1.53, 1.36 |
| 1 MB | 1.94, 1.95, 2.34 | 4.4, 4.5, 5.6 | 2.29, 2.34, 2.30 | 5.6, 5.6, 5.6 |
| 4 KiB | 1.17, 1.26, 1.35 | 819, 914, 973 | 1.40, 1.26, 1.27 | 1,038, 924, 1,009 |
| 4 saturated pairs of 100 MB | 28.8, 33.6, 34.2 | 1.59, 1.72, 1.75 | 31.8, 35.4, 33.5 | 1.70, 1.82, 1.77 |

The 300 MB hand-off is outside the earlier release's range, and so a regression. The other ranges overlap.

## After the fixes for slow paths, cut paths and stalls

Five alternating runs of 9c1f9fce and of the later code on an idle machine; the worst hand-off in seconds. The changes were measured together. The other cases stayed within their ranges.

| Case | Before | After |
| --- | --- | --- |
| Slow paths | 2.21, 2.10, 0.90, 1.77, 1.05 | 0.87, 1.13, 1.24, 0.89, 1.16 |
| Their first burst | 1.58, 0.88, 0.89, 0.85, 0.84 | 0.97, 1.36, 0.90, 1.75, 3.05 |
| Cut paths | 0.81, 2.03, 2.05, 0.81, 2.02 | 0.81 to 0.82 |
| Small packets | 2.02, 1.26, 1.33, 2.10, 2.05 | 1.23 to 1.43 |
| A slow link | 2.93, 1.36, 1.36, 1.33, 1.24 | 1.18 to 1.74 |
| A lossy link | 1.54, 1.36, 2.18, 1.24, 1.41 | 1.68, 3.64, 2.25, 1.42, 1.35 |
| A frozen member | 1.23 to 1.52 | 1.25 to 1.81 |
| Two zones | 1.37 to 6.52 | 1.71 to 5.37 |

The lossy link and the first burst over slow paths may have become worse. [The lossy link was traced later](lossy-link-tail.md), and had not.

## Runs of the uneven cases

`benchmarks/uneven_campaigns.py --jobs 7`: five runs on a 32-core AMD EPYC VM that ran up to seven of these spaces at once, and nothing else. 24 producers put 2.5 MB a second each for
6 consumers whose links are 80% busy. In the last three rows, 60 producers have 20 members that are 84% busy. Faults come at the seventh of 16 bursts.
The [limit](../docs/benchmarks.md#where-the-time-goes) is that of the best assignment, and bold figures miss their target.

| Case | Limit, s | Target, s | Worst hand-off from burst 6, s | Network bytes per byte | `status` names it after, s |
| --- | ---: | ---: | --- | --- | --- |
| Even links | 0.80 | | 0.81 to 0.83 | 1.01 to 1.02 | |
| Links from 0.5x to 1.5x | 0.89 | 1.33 | 0.91 to 1.15 | 1.02 to 1.06 | |
| Two zones, at 90% | 0.90 | 1.35 | **3.17, 5.37, 3.45, 1.71, 3.55** | 1.08 to 1.33 | |
| 15% of the paths 5 to 20 times slower | 0.80 | 1.2 | 0.87, 1.13, **1.24**, 0.89, 1.16 | 1.14 to 1.17 | |
| 5% of the paths cut | 0.80 | 1.2 | 0.81 to 0.82 | 1.02 to 1.12 | |
| A consumer's link 10 times slower | 1.00 | 2.0 | 1.18 to 1.74 | 1.05 to 1.07 | 0.9 to 1.2 |
| It loses 15% of the packets | 0.80 | 2.0 | 1.68, **3.64, 2.25**, 1.42, 1.35 | 1.04 to 1.08 | 1.0 to 2.0 |
| It passes only small packets | 0.80 | 2.0 | 1.23 to 1.43 | 1.03 to 1.05 | 0.9 |
| A consumer is cut from a leader | 0.80 | 2.0 | 0.81 to 0.82 | 1.01 to 1.02 | 1.9 |
| Its node runs a tenth of the time | 0.80 | 2.0 | 1.25 to 1.51 | 1.01 to 1.02 | 0.9 to 2.0 |
| A frozen member | 1.00 | 2.0 | 1.25 to 1.81 | 1.03 to 1.04 | 3.0 to 3.1 |
| A member is killed | 0.84 | 1.26 | 0.89 to 0.90 | 1.07 to 1.11 | |
| A member leaves | 0.84 | 1.26 | 0.89 to 0.90 | 1.06 to 1.12 | |
| A member is 40% slower | 0.78 | 1.17 | 0.89 to 0.90 | 1.01 to 1.09 | 3.7 |

The target of 2.0 s is a steady worst of 0.8 s, plus 1 s and one resend. On even links, the first burst's last hand-off took 0.81 to 0.83 s, and 0 to 2 of its 24 snapshots took a second transfer. With slow paths it took 0.9 to 3.1 s.
On a host with far more runnable threads than cores, every case can take several times as long.

## Runs on loopback beside release 0.3

`rostrum bench handoff --nodes 3 --size SIZE`, with periods of 10, 10, 30 and 200 ms. Cells are the median and range of five alternating runs.

| Size | 0.3: p50, ms | This release | 0.3: CPU-s/GB | This release |
| --- | --- | --- | ---: | ---: |
| 4 KiB | 1.29 (1.10 to 1.56) | **1.40** (1.11 to 1.55) | 788 | 874 |
| 1 MB | 2.36 (2.03 to 2.69) | 2.25 (2.04 to 2.50) | 4.73 | 4.78 |
| 30 MB | 6.11 (6.01 to 6.65) | 5.98 (5.65 to 6.11) | 0.99 | 1.16 |
| 300 MB | 27.7 (26.3 to 31.9) | 26.7 (25.5 to 30.3) | 0.73 | 0.82 |

From Python, 300 MB takes 5% longer than with 0.3. On a link of 2 Gbit/s, the time is equal and the CPU time [a third higher](cpu-per-byte.md#on-a-link-that-limits-the-transfer).
Beside SST, this release takes **3.4** times as long at 4 KiB and **2.6** times at 1 MB (targets: 2.5 and 1.3; [why](small-object-latency.md#beside-sst-in-04)), and **1.36** CPU-s/GB paced, against 0.91.
