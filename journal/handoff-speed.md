# Hand-off speed: the roofline, and the comparison with the baseline

Unless stated otherwise, this entry, [copy-path](copy-path.md), [send-path](send-path.md) and
[small-object-latency](small-object-latency.md) use `python -m handoff` on an idle 32-core Zen 3
virtual machine, and give the median of three alternating rounds with the range.

## Roofline

A delivered byte crosses the memory bus at least five times: the producer reads and writes it, the
loopback transfer reads and writes it, and the consumer reads it to verify it. An ordinary store
first reads its cache line, which makes seven. A copy with non-temporal stores on all cores reached
48 GB/s, or about 95 GB/s of traffic. That predicts 14 GB/s with ordinary stores and 19 GB/s without.
Eight saturated pairs measured 14.2 GB/s before the non-temporal kernel ran on this machine, and
20.2 GB/s after.

## Steps, for one 300 MB hand-off

Each row compares variants within one run. Rows come from different runs.

| Change | Without | With |
| --- | --- | --- |
| Eight client threads instead of one | 103 ms (99 to 191) | 35 (34 to 38) |
| `sendfile` | 37 ms; 10.4 GB/s saturated | 35; 14.2 GB/s |
| Eight streams instead of four | 39 ms (39 to 40) | 30 (29 to 32) |
| Verification during arrival | 34 ms (34 to 35) | 30 (29 to 32) |
| Fused non-temporal copy in the producer | 30 ms (30 to 32) | 28 (26 to 29) |
| The same in the receiving node | 28 ms (26 to 29) | 24 (24 to 25) |
| Up to 16 transfer threads instead of 4 (one round) | 10.9 GB/s saturated | 15.0 |

## Against the `baseline` tag, alternating in one run

| Case | Baseline | Now | ADIOS2 SST |
| --- | --- | --- | --- |
| 4 KiB, ms | 1.23 (1.08 to 1.42) | 1.15 (1.08 to 1.37) | 0.352 (0.341 to 0.388) |
| 1 MB, ms | 2.54 (2.02 to 2.62) | 2.19 (2.02 to 2.42) | 0.956 (0.954 to 1.07) |
| 30 MB, ms | 13.2 (12.8 to 13.7) | 6.32 (6 to 6.41) | 18.8 (15.8 to 19.6) |
| 300 MB, ms | 99.6 (91.8 to 104) | 23.8 (23 to 24.1) | 106 (91.6 to 189) |
| 8 aligned puts, p99, ms | 414 (360 to 459) | 127 (126 to 134) | 412 (373 to 416) |
| 8 saturated pairs, GB/s | 7.17 (6.13 to 7.31) | 20.2 (20.1 to 20.4) | 6.79 (6.26 to 7.56) |
| CPU-s/GB, one pair | 1.04 (0.93 to 1.04) | 0.78 (0.68 to 0.79) | 0.55 (0.46 to 0.82) |
| CPU-s/GB, saturated | 1.68 (1.62 to 1.87) | 1.30 (1.26 to 1.34) | 1.36 (1.26 to 1.36) |

The comparison was repeated at d6bb3bc with `rostrum bench handoff`, so from C++. Each cell has the three
alternating runs.

| Case | Baseline | d6bb3bc |
| --- | --- | --- |
| 4 KiB, p50, ms | 1.20, 1.32, 1.39 | 1.03, 1.25, 1.13 |
| 1 MB | 2.24, 2.40, 2.39 | 1.95, 2.76, 2.22 |
| 30 MB | 13.2, 13.1, 13.9 | 5.87, 6.50, 6.27 |
| 300 MB | 94.4, 97.8, 102 | 22.7, 28.0, 29.8 |
| CPU-s/GB at 300 MB | 0.96, 0.98, 0.95 | 0.69, 0.82, 0.88 |
| 8 saturated pairs on 16 nodes, GB/s | 8.9, 8.4, 8.4 | **8.2, 8.0, 8.3** |
| Their p50 and p99, s | 0.35 to 0.37, 0.49 to 0.56 | 0.16 to 0.18, **2.0 to 2.5** |

The last two rows are worse than the baseline, although the Python suite reaches 21 GB/s. This benchmark gives a
node an arena of six objects, and the run spills. With four pairs on a busy machine, it wrote 1.8 GB and blocked
a put for 3.8 s; with `--ram 5GB` it wrote nothing, the worst hand-off took 0.33 s, and the rate was 9.0 GB/s
instead of 3.1. [saturated-arena](saturated-arena.md) has the cause and the fix.

The same comparison after that fix:

| Case | Baseline | 103346a |
| --- | --- | --- |
| 4 KiB, p50, ms | 1.38, 1.53, 1.60 | 1.30, **1.75**, 1.13 |
| 1 MB | 2.42, 2.69, 2.76 | **2.69**, 2.71, 2.48 |
| 30 MB | 14.5, 14.6, 14.0 | 6.09, 6.69, 5.83 |
| 300 MB | 100, 117, 108 | 27.0, 29.1, 27.9 |
| CPU-s/GB at 300 MB | 1.02, 1.13, 1.07 | 0.79, 0.87, 0.81 |
| 8 saturated pairs on 16 nodes, GB/s | 8.4, 8.0, 8.4 | 8.8, 11.8, 11.0 |
| Their p50, s | 0.37, 0.38, 0.36 | 0.25, 0.25, 0.26 |
| Their p99, s | 0.52, 0.55, 0.54 | **1.10, 0.75, 0.74** |

The saturated p99 is still worse than the baseline's. Such runs still spill 1 to 2 GB, which is the next suspect.

## Misses

- **CPU per GB.** The aim was to use less than SST. At saturation the two are level; for one pair
  Rostrum uses 0.78 against 0.55, and raw TCP at the same speed uses 0.72. CPU time here is mostly
  memory stalls, which grow with parallelism. With one client thread and one stream Rostrum used 0.55
  (0.53 to 0.60) against SST's 0.52 (0.46 to 0.53), and took 66 ms against 104. The default buys
  time with that CPU, because a blocked rank idles its cores anyway.
- **Saturation against Mooncake.** Rostrum has 3.0 times SST's rate, but 1.7 times Mooncake's
  12 GB/s (one run). Twice that would exceed the roofline and raw TCP.
- **The worst rounds.** SST's fastest rounds give 3.8 times at 300 MB and 2.5 times at 30 MB.

[cpu-per-byte](cpu-per-byte.md) continues with the first two, and
[every-operation](every-operation.md) covers the other operations.

## An unfair setting for Ray

All eight pairs shared two Ray nodes, as they share two Rostrum nodes. That gave an aligned p99 of
1,400 ms and, on 16 cores of a Zen 5, 1.45 GB/s: the rate of one pair. Eight times the bytes in
flight and RPC threads, with immediate frees, gave 1.04 GB/s. With two nodes for each pair it reaches
5.3 GB/s there, and a p99 of 524 ms on the Zen 3, so the suite now does that.

## Regaining the speed of 0.3

The data path of 0.4 [was slower on loopback](levelling-on-one-machine.md). One three-node space for each variant ran at once on the idle Zen 3, and they took turns with a few hand-offs each, from Python.
Two spaces of one build differ by up to 4%, partly because their leaders differ. A trace of every system call showed four causes:

- The data thread sent each request on a socket whose lock the receiving thread held. One such send took up to 2 ms on a busy host, and the other connections waited behind it.
- Before it replied with the claim, the receiver's data thread sent two frames on each connection, and each woke a thread of the source.
- The producer mapped all 150 huge pages before it copied the first, because its [resident set](client-resident-set.md) no longer keeps them.
- Linux wakes a connection's receiver on its sender's core, also on an idle virtual machine. So eight connections are eight cores for both ends, and they finish 7 ms after the producer.

Medians in ms, and in parentheses the CPU time of all five processes:

| Cumulative change | 1 MB | 30 MB | 300 MB |
| --- | --- | --- | --- |
| Release 0.3 | 2.74 (5.2) | 5.94 (27.3) | 27.5 (216) |
| Before | 2.75 (5.6) | 6.29 (29.9) | 28.5 (220) |
| The receiver sends a busy connection's requests; an idle one's leave before it wakes; reads end after the reply; `TCP_INFO` at most every 2 ms | 2.69 (5.6) | 5.96 (29.6) | 27.8 (231) |
| The copying threads map the pages; a table of dtypes; the first two rows of the next table | 2.59 (5.3) | 6.08, 6.23 (30.0) | 27.1, 28.0 (214, 225) |

| Tried with that build, and not kept | Result |
| --- | --- |
| No first progress notice to a coordinator that has lately had one | One message fewer, which did not show by itself. It moved a seeded repair test 0.4% past its bound. |
| The reservation's reply leaves before the connections start | The reservation of 300 MB took 0.79 ms against 0.86. The woken thread waits for the same core. |
| The first request to the target waits for the claim, which saves two messages | 1 MB: 2.62 (5.3) |
| The node's code and heap in huge pages | 4 KiB: 1.21 against 1.23 and 1.27; 1 MB: 2.60. The code would no longer be shared. |
| 4, 12 and 16 connections at every rate | 300 MB: 36.8 (204), 26.1 (241), 26.1 (257). 30 MB, with 4 and 16: 7.02 (27.4), 5.63 (33.1). |
| Eight client threads | 300 MB: 26.3 (233) |
| Requests of 2 MiB; notices for each MiB; `recv` straight into the arena | 300 MB: 28.8, 28.2, 29.5 |
| 30 MB in chunks of 512 KiB and 1 MiB | 5.89 (28.5), 5.75 (27.4). Trials and hedges on slow paths cost whole chunks. |

The last row showed that the cost for each chunk had grown. So a source now keeps one grant of its uplink for a foreground read, instead of taking the scheduler's lock four times for each chunk,
and both ends return to their event loop once for each MiB. And a path that has reached 4 GB/s gets twelve connections, which changes nothing below that rate.

A second run, with two spaces for most variants. Its builds of 0.4 also checksum each frame.

| Cumulative change | 4 KiB | 1 MB | 30 MB | 300 MB |
| --- | --- | --- | --- | --- |
| Release 0.3 | 1.40 to 1.47 (3.4) | 2.72 to 2.80 (5.2) | 5.63, 5.83 (26.5) | 25.7, 26.6 (208) |
| Before | 1.43, 1.48 (3.6) | 2.69, 2.77 (5.5) | 6.06 (28.7) | 29.7 (215) |
| Everything kept, with eight connections | | | 5.70, 5.76 (27.8) | 28.1, 29.6 (227) |
| With twelve | 1.45 to 1.48 (3.7) | 2.68 to 2.69 (5.5) | 5.48, 5.49 (29.9) | 27.0, 28.1 (243) |

So from Python, 300 MB was still 5% slower than in 0.3. In the same run, `bench handoff` took 26.7 ms against 31.2 before and 27.7 in 0.3, and was no slower than 0.3 in any of five pairs.
Its medians, in the same order, were 5.98, 6.47 and 6.11 ms for 30 MB; 2.25, 2.37 and 2.36 for 1 MB; and 1.40, 1.56 and 1.29 for 4 KiB, whose runs range from 1.1 to 1.7.
The twelve connections buy 4% of the time with 7% more CPU time. From Python, 4 KiB gained nothing: it makes 3% more sends and 4% more waits than in 0.3, idle traffic included, and their source was not found.

## Runs beside other systems, before 0.4

These runs used an otherwise idle virtual machine with 32 AMD EPYC
cores (Zen 3), 125 GB of RAM and Linux 6.18, over loopback TCP.

A hand-off runs from the start of a Python `put` of a NumPy array until a `copy=False` subscriber on
another node holds it. Rostrum has default settings: two replicas, a synced directory commit and
end-to-end verification. Of the peers, only Valkey has a second copy, and none verifies end to end.

| System | 4 KiB, ms | 1 MB, ms | 30 MB, ms | 300 MB, ms | 8 aligned 300 MB puts, p99, ms | 8 saturated pairs, GB/s | CPU-s/GB, one 300 MB pair | CPU-s/GB, paced | CPU-s/GB, saturated |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| **Rostrum** | 0.911 | 1.88 | 5.9 | 24.7 | 129 | 21.6 | 0.698 | 1.31 | 1.24 |
| ADIOS2 SST | 0.348 | 0.805 | 13.6 | 111 | 398 | 8.74 | 0.482 | 0.843 | 1.16 |
| Mooncake Store | 1.39 | 2.12 | 18.6 | 141 | 483 | 12.1 | 1.29 | - | 1.84 |
| Ray | 4.11 | 4.78 | 24.8 | 184 | 532 | 4.74 | 1.82 | - | 4.71 |
| Valkey with a replica | 0.578 | 2.16 | 39.5 | 506 | 883 | 3.31 | 3.05 | - | 5.57 |
| Synced local files | 0.573 | 1.99 | 29 | 206 | - | 1.94 | 0.462 | - | 0.681 |
| Raw TCP | 0.0463 | 0.269 | 4.34 | 24.4 | 154 | 21.4 | 0.618 | - | 0.951 |

Each figure is the median of three alternating rounds (`docs/figures/handoff.json` of 66f9ddb has all
of them), and a dash was not measured. Ray's figures, and those of Valkey and the files with 8 pairs, are
from another run on the same type of machine; Ray's p99 has two rounds, and the files' rate one.
"Paced" is six aligned 300 MB puts every 5 s, idle time
included. Raw TCP sends from array to array on up to 8 connections per pair.

| Against the fastest peer | Target | This machine | A shared 32-core Zen 5, three rounds |
| --- | --- | --- | --- |
| 300 MB | 3x | 4.5x (3.6 to 4.8 by round) | 7.2x (19.8 against 143 ms) |
| 30 MB | 2x | 2.3x (2.2 to 2.4 by round) | |
| 8 aligned puts, p99 | 2x | 3.1x | |
| 8 saturated pairs | 2x | **1.8x** | **1.8x** (27.4 against 14.9 GB/s) |
| CPU-s/GB, paced | Below SST's | **1.31 against 0.84** | 0.71 (0.69 to 0.75) against 0.76 (0.74 to 0.90) |
| CPU-s/GB, one pair | | 0.70 against 0.48 | 0.67 against 0.65 |

Bold figures miss their target.

- **Large objects are limited by memory bandwidth.** Each byte crosses the memory bus five times, and
  this machine moves about 95 GB/s. Raw TCP stops at the same rate. In a burst, the time that threads
  wait for memory counts as CPU time. The Zen 5 has twice the bandwidth.
- **Fewer threads use less CPU time.** With `--threads 4` and `ROSTRUM_CLIENT_THREADS=1`, the paced case
  takes 0.78 CPU-s/GB (0.78 to 0.87), and its hand-off 144 ms instead of 94. SST takes 219 ms.
- **Small objects are limited by one log sync (0.2 ms) and about a dozen thread wakeups.** Rostrum
  takes 1.6 times Valkey's time at 4 KiB (1.4 to 1.7 by round; the target of 1.5 is **missed**), and 0.87 times
  at 1 MB (0.79 to 0.95).
- **On a 10 Gbit/s link** (`--link-rate 10gbit`), 300 MB takes 245 ms, which is 1.02 times size over
  rate. SST takes 285 ms.
- **In a small arena**, with room for five objects per node, `rostrum bench handoff --pairs 8 --nodes 16 --saturated
  --periods 16` reaches 8.4 to 12.2 GB/s with a p99 of 0.54 to 1.1 s, against 12.0 to 12.9 GB/s and 0.74 s with
  `--ram 5GB`. That benchmark also generates and compares every byte.
- **A rank that is bound to one core** copies with one thread. With one thread, 300 MB takes 34 ms.
- **A memory-bound kernel** on all 32 cores slows by 1.3% (0.0% to 1.6%) beside both ends of
  180 MB/s of hand-offs (`python benchmarks/interference.py`).
