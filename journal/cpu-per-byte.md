# CPU time per delivered byte

## Problem

One 300 MB pair cost 0.78 CPU-seconds per GB against 0.55 for ADIOS2 SST, and the campaign 1.71. Eight pairs reached
1.7 times Mooncake's rate, and the aim was twice. [handoff-speed](handoff-speed.md) blamed memory bandwidth for all
three, on a Zen 3 that moves 95 GB/s. Unless stated otherwise, the work below used 16 cores of a shared **Zen 5**
virtual machine, where a copy reaches 100 GB/s, or 200 GB/s of traffic. Conclusions from one did not carry over to the
other.

## Where the time went

`perf record` of one 300 MB pair, in CPU-seconds per GB:

| Stage | Before | What it does |
| --- | ---: | --- |
| Producer | 0.10 | The fused copy and checksum |
| Sending node | 0.23 | Touches no payload byte: 0.05 for page references, the rest for packets and wakeups |
| Receiving node | 0.31 | 0.09 for the kernel's copy, 0.09 for the fused store, 0.13 for packets and wakeups |
| Consumer | 0.09 | Verification |
| Commit and coordination | 0.04 | |

So 45% was overhead per packet, page and wakeup, which the roofline had ignored.

## A prototype of the pipeline

One process with the same four stages and no protocol. Totals vary by about 0.04 between runs, so only the larger
differences mean anything. The first group is the median of five transfers, the second of three alternating such runs.

| Variant | CPU-s/GB | Packets / acknowledgements per MiB |
| --- | ---: | --- |
| As the product was | 0.56, 0.60 | 19 / 5 |
| One stream and one thread per stage (57 ms instead of 21) | 0.46 | 21 / 5 |
| Wake the receiver only for a whole chunk (`SO_RCVLOWAT`) | 0.59 | 23 / 8 |
| The same with one chunk requested, so that the two ends never contend | 0.68 | 31 / 16 |
| The same with two, and a 32 KiB receive buffer in the L1 cache | 0.64 | 25 / 12 |
| | | |
| As the product was | 0.63 | 19 / 5 |
| `TCP_CORK`, no low watermark | 0.60 | 17 / 5 |
| The same with 4 MiB per request | 0.54 | 16 / 4 |
| The same with AVX-512 instead | 0.56 | 17 / 5 |
| The same with `splice` or `vmsplice` through a 1 MiB pipe instead | 0.59, 0.57 | 17 / 5 |
| The same with `send` instead | 0.81 | 17 / 7 |
| The same with both ends of a stream on one core instead | 0.49 | 17 / 5 |

**A wrong guess:** fewer receiver wakeups should have been cheaper. A low watermark makes Linux acknowledge more often,
and the sender then emits more partial packets. That observation led to the cork.

`vmsplice` gained no more than the noise, and large pipes count against a limit that the user's other processes share.
Both ends on one core exist only on loopback. Neither went into the product.

## Fewer crossings of the memory bus: failed

The idea was to keep the producer only a few MiB ahead of the receiver and to use cached stores, so that the transfer and
the verification read from a cache. Eight pairs in the prototype:

| Variant | GB/s | CPU-s/GB | Of which producer / receiver / consumer |
| --- | ---: | ---: | --- |
| Non-temporal stores, unpaced | 21.9 | 0.59 | 0.13 / 0.23 / 0.09 |
| Vector stores into the cache, 4 MiB ahead | 16.1 | 0.68 | 0.19 / 0.25 / 0.08 |
| `rep movsb`, 4 MiB ahead, direct `recv`, each chunk verified at once | 17.6 | 0.66 | 0.16 / 0.24 / 0.09 |
| The sender copies, on the receiver's core | 15.8 | 0.61 | - / 0.17 / 0.08 |

The producer pays for its cached stores, and the readers gain nothing unless they run on the writer's core. The probable
reason is that an EPYC has one L3 cache per eight cores, which this guest cannot see, so most readers are on another die.
Between real hosts the network card reads the bytes in any case. The remaining crossings are required: two replicas are
written, and I6 has the consumer read the memory that it will use.

## What each change gained

Twelve spaces took turns with 25 hand-offs each; medians.

| Cumulative change | CPU-s/GB | Sender / receiver / consumer | Context switches per GB |
| --- | ---: | --- | ---: |
| Before | 0.60 | 0.18 / 0.24 / 0.077 | 1,990 |
| One page-aligned receive buffer per thread, and prefetching 4 KiB ahead | 0.61 | 0.16 / 0.23 / 0.072 | 1,860 |
| The AVX-512 kernel | 0.59 | 0.17 / 0.21 / 0.066 | 1,880 |
| Requests of 4 MiB, shrinking towards the end | 0.54 | 0.15 / 0.22 / 0.063 | 1,370 |
| `TCP_CORK` while the next chunk is ready | 0.52 | 0.16 / 0.19 / 0.063 | 1,300 |

A later run gave 0.76 before and 0.67 after, and 23.0 against 19.7 ms. These changed nothing beyond the noise, against
0.54: 8 MiB requests (0.55), four streams (0.56), four sending threads (0.55), two client threads (0.53), verification
in batches of 32 MiB (0.55), and `recv` straight into the arena (0.56; but 0.72 against 0.67 in the later run).

## Why the campaign costs more than a pair

A profile of `bench campaign --period 2s`, which reported 1.09 under the profiler and 0.95 without:

| Part | CPU-s/GB |
| --- | ---: |
| Transfer threads | 0.49 |
| The clients' copies and checksums | 0.19 |
| Commits, acknowledgements and coordination | 0.11 |
| Heartbeats of 5 consensus groups and 8 nodes: a tenth of a core | 0.12 |
| Unmapping the payload buffers when the ranks end | 0.07 |
| Generating and comparing payloads, which was never counted | (0.32) |

**The method was wrong in one respect.** The unmapping is the benchmark's own work, and is now left out. The guess that
generation and comparison explained the figure was wrong too. Heartbeats cost the same whatever is delivered, so their
share grows with the period: about 0.3 at the default 5 s, where eight nodes deliver only 0.37 GB/s.

The `paced` case of `python -m handoff` gives the peers the campaign's six aligned snapshots and its period. It has three
nodes, so it understates the heartbeats of the campaign's eight.

## The result depends on the machine

Three alternating rounds, CPU-seconds per GB unless stated:

| | Zen 5, shared | Zen 3, idle |
| --- | --- | --- |
| Paced, Rostrum | 0.69, 0.71, 0.75 | 1.19, 1.19, 1.35 |
| Paced, SST | 0.74, 0.76, 0.90 | 0.84, 0.87, 0.92 |
| One pair, Rostrum | 0.56, 0.67, 0.69 | 0.68, 0.70, 0.82 |
| One pair, SST | 0.57, 0.65, 0.73 | 0.48, 0.51, 0.53 |
| Saturated GB/s, Rostrum | 25.3, 27.4, 33.2 | 19.8, 20.9, 21.2 |
| Saturated GB/s, Mooncake | 13.5, 14.9, 15.2 | 11.7, 12.0, 12.0 |

A first single round on the Zen 5 gave 2.5 times Mooncake's rate, which the three rounds did not confirm. There the
changes raised the rate of eight pairs from 23.9 to 26.4 GB/s. On the Zen 3 they gained no measurable rate (22.0 and 19.7
against 19.7 and 20.3 GB/s) and 6% of the CPU time, because its memory bus binds: raw TCP, with no replica and no
checksum, reaches 21.4 GB/s there and costs 0.97 in an aligned burst, which is also more than SST paced.

**Both targets remain missed on the Zen 3, and the rate on both.** For the rate, producer and
consumer need separate hosts, where each bus carries two or three of the five crossings.

## A budget of threads: no free gain

In a profile of the paced case on the Zen 3, transfer threads had 5,292 samples, the clients' copy threads 2,768, and all
consensus, control and coordination threads 364. So heartbeats do not explain the miss. The guess was that threads beyond
those that fill the memory bus only wait, and that a budget for each node would save their time for nothing. Fixed limits
show what such a budget could gain. One round each, and two of the default:

| Client threads; transfer threads per node | 8 aligned puts: p99, ms | CPU-s/GB | Saturated, GB/s | CPU-s/GB |
| --- | ---: | ---: | ---: | ---: |
| 4; 16 (default) | 122, 127 | 1.33, 1.38 | 19.5, 21.1 | 1.30, 1.41 |
| 1; 16 | 143 | 1.38 | 20.6 | 1.33 |
| 4; 8 | 145 | 1.17 | | |
| 1; 8 | 152 | 1.02 | 18.6 | 1.07 |
| 1; 4 | 234 | 0.83 | | |

**The guess was wrong.** Limiting the clients alone saves nothing, and every saving beyond that costs time. The last row
does meet the CPU target: paced, it used 0.78 (0.78 to 0.87) against SST's 0.84 (0.82 to 0.95) and the default's 1.31
(1.30 to 1.32). But its aligned p99 is only 1.7 times better than SST's, which misses that target instead. The defaults keep
the time, and no dynamic budget was built.

Nothing else moved the saturated rate: `SCHED_BATCH` for transfer threads gave 20.4 GB/s, two streams per object 19.7, a
64 KiB receive buffer 19.5, and verification in batches of 32 MiB 20.9. The final three rounds gave 21.6 GB/s beside raw
TCP's 21.4 and Mooncake's 12.1, so twice Mooncake's rate is 13% above what TCP alone reaches here.

## Counts after the new data path

Nothing was changed for these targets in 0.4. Only counts were reliable, because other work kept the load average at 90 to 530 on 32 cores. These are per hand-off of `bench handoff --nodes 3`,
acknowledgement and idle traffic included, from `perf stat` of two run lengths. Each pair ran once.

| 0.3, then 0.4 | CPU, ms | Context switches | System calls |
| --- | --- | --- | --- |
| 4 KiB | 3.2, 3.9 | 67, 69 | 180, 186 |
| 1 MB | 4.8, 6.0 | 79, 91 | 246, 289 |
| 30 MB | 34, 38 | 242, 267 | 1,620, 1,990 |
| 300 MB | 233, 253 | 577, 855 | 4,940, 7,880 |

A second run, by thread, confirmed the direction but not the last figure. At 1 MB, the data threads send 4.5 more messages and the transfer threads make 5 calls of `getsockopt`. At 300 MB, those are 59 messages and 315 calls, one for each chunk,
and the data thread now sends the requests for chunks. The calls that move the payload are about the same.

Beside SST, the paced case took 0.61 and 0.56 CPU-s/GB against 0.56 and 0.66, and both systems' hand-offs were starved of cores. So neither half of that target is shown. At a load average of about 100, 1 MB took
2.9 ms against 0.85, and 4 KiB 1.9 ms against 0.31. Removing the extra messages cannot close those gaps; [only a record that is logged during the transfer could](small-object-latency.md#what-remains).

## On a link that limits the transfer

100 MB through a loopback interface of 2 Gbit/s with an MTU of 60,000, in turns, at a load average of 140. Every variant takes 412 ms. Cells are CPU ms / wakeups for each hand-off, idle traffic included.

| Threads | 0.3 | 0.4 | 0.4 with two connections |
| --- | --- | --- | --- |
| Sender's transfer threads | 18 / 147 | 26 / 242 | 18 / 111 |
| Receiver's transfer threads | 50 / 434 | 60 / 628 | 45 / 433 |
| Receiver's data thread | 4 / 57 | 17 / 207 | 13 / 150 |
| Control threads of both | 8 / 123 | 13 / 196 | 13 / 185 |
| All processes, CPU ms | 129 | 173 | 147 |

**Here 0.4 still costs a third more than 0.3.** A wakeup costs 70 to 120 µs with cold caches, so their number decides. A batch lasts 50 ms, which at 31 MB/s for each of eight connections is one chunk,
and each batch wakes the receiver's data thread and the sender. Release 0.3 requested 4 MiB at a time from the receiving thread. Longer batches would leave more bytes on a path that becomes slow, and were not tried.

Sending the request from the data thread while the receiver sleeps (`PostOrRun`) saved 70 wakeups of the receiver, and no CPU time (169 against 168 ms). It was not kept.

The paced case on the idle Zen 3, one round in each of two runs: 1.39 and 1.36 CPU-s/GB at 95 and 93 ms, against SST's 0.91 at 245 ms. With two connections and one client thread it took 1.12 at 115 ms,
which is barely twice as fast as SST and still costs more. The target remains missed.

## Fewer wakeups on such a link

The same hand-off, 12 times for each run, in two alternating rounds at a load average of 160 with a raised scheduling priority. Every variant took 406 to 423 ms. Context switches are those of the whole run.

| Variant | CPU-s/GB | Context switches |
| --- | --- | --- |
| Before | 1.62, 1.75 | 26,000, 27,200 |
| A batch lasts 50 ms for every two connections of its path | 1.54, 1.50 | 23,000, 24,100 |
| Below 200 MB/s, a connection waits for the rest of its chunk instead of 256 KiB | 1.35, 1.57 | 21,900, 22,000 |
| **Both** | 1.47, 1.36 | 19,700, 20,300 |

That is 16% less CPU time, of the 25% that would equal release 0.3. Neither change lowers the bytes in flight: the first requests more, and the second holds at most 25 ms of a connection's bytes in its socket.
Fewer connections would have lowered them, and a transfer's share of a full link too. A path with two connections keeps its batches, so a slow one commits no more bytes than before.
The paced case runs on loopback, where the batches already have 4 MiB and no connection is that slow, so it gains nothing.
