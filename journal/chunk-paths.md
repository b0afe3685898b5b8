# Chunks choose their path

**Problem.** At full size, the slowest tenth of the hand-offs kept its one slow path in every burst and fell behind without bound.
`benchmarks/fixed_pairs.py --slowdowns 20 5` shows the same on one machine: release 0.3 takes 4.5, 7.6, 10.7, 13.7, 16.7 and 19.8 s
for bursts whose limit is 0.8 s. Failover, slots and priorities also lived inside the TCP class, so the simulator ran none of them.

Figures are from a shared 32-core AMD EPYC VM at load averages from 20 to 150. `docs/transfers.md` has the rules, and
[the last section](#runs-with-fixed-pairs) the final figures. Commit 66f9ddb is the last release with `TrafficGate`, `FetchSlots`, `SendSlots`,
`OverdueSlots`, `ReceiveWindow` and `SerialSendOrder`.

## Where the policy runs

All policy is on the data plane's loop, and a transfer thread only receives batches. The alternative, threads that take chunks
from a shared queue, needs locks around every rule. The price is a wakeup of the loop per batch. The loop writes each request to the
socket itself, so a busy connection needs no second wakeup.

| Loopback, new over old, alternating runs | Hand-off p50 | CPU per byte |
| --- | --- | --- |
| 300 MB, load average 20 (16 to 19 ms) | 1.13, 1.05, 0.95 | 0.93, 1.01, 1.10 |
| 300 MB, load average 100 | 1.17, 1.08, 1.00 | 1.00, 1.18, 0.97 |
| 30 MB, median of 8 pairs | 1.08 | 1.10 |
| 3 MB | 0.94, 0.96, 1.03 | 0.98, 0.91, 1.10 |

The new side includes the other changes since 0.3. The 30 MB row has about 40 batches per object, most of them in the shrinking
tail, so a batch now lasts at least 2 ms, up to 1 MiB. In five more alternating runs, the median CPU per byte was then 1.06 times the old one, against 1.07: within the noise.

## When a detour stays

A detour is compared with the direct connections *at the same time*. A comparison of the total before and after was rejected
as the only test: other transfers start and end meanwhile, and a third connection on a full link gains at their expense.

## When to try one

Each row is the bytes sent per required byte in the simulator, with 4 MiB objects and no slow path (`PutHedgingTest`).

| Rule, each added to the previous | 12 consumers, one producer | Every link full | A producer's link 16 times slower |
| --- | --- | --- | --- |
| The reader's link is below 60% of its own peak; otherwise a probe with backoff | 1.37 | 1.20 | 1.23 |
| Ask the source and eight peers for their rates | 1.36 | 1.33 | 1.42 |
| Measure only at receivers, and over at least a chunk | under 1.03 | under 1.05 | 1.14 |

The second row was a wrong guess that better evidence would be enough. The evidence was noise. At 0.1 to 1 MB/s per connection, 100 ms hold
at most one 64 KiB packet, so a rate fell twentyfold between two packets, and detours won by chance. A sender's rate was
worse: its 24 connections finish their chunks together. A source now reports only its connection count, which the reader multiplies
by its own rate. Waiting 200 ms for the first *byte* had also been taken for a cut path; now any frame is an answer.
Half of the last column's 0.14 is the put's own trial.

One backoff for all failures then broke a reader whose every path is slow. With 16 detours on its link, each was barely faster than
a direct connection, so they were dropped, and the backoff held the next bursts at 4 s. A path that is as slow as when a detour
last won now keeps its detours at a lower threshold, and has its own backoff.

The simulator shares a link evenly, and TCP does not. On real sockets, detours still started on full links: a lost handshake looked like
a cut path, which needed no evidence, and a probe could win at the expense of the reader's other transfers. With 24 producers that offer one
consumer twice its link, in 1 MB objects:

| Rule, each added to the previous | Bytes sent per byte |
| --- | --- |
| No detours at all | 1.13 |
| A probe must raise the link's peak, and silence counts only while the link has room | 1.78 |
| After a failure on a full link, the source must also ignore a message | 1.51 |
| No detour while eight transfers share the link | 1.38, 1.12, 1.38, 1.37, 1.36, 1.13, 1.13 |
| A longer timeout for silence on such a link | 1.02 to 1.04 in six runs; 1.24 to 1.28 in three |

Blaming detours for all of that was wrong. With the fourth rule, a run had about three of them, and 25 timeouts of direct connections in
TCP's retransmission backoff. The three high runs of the last row are unexplained: three traced runs were all low.

Two side effects showed only with slow paths. Skipping the probe when a peer had reached the same rate let two equally slow consumers
confirm each other (up to 4.8 s), so that rule was removed. And probes that now failed used up the budget, which left a path 5 times slower
without a detour (up to 1.9 s in two of three runs). They now leave 2 MiB of it.

## Background traffic

The old gate gave the background a tenth of the foreground's bytes, whatever the link had to spare. A 25 MB model for 24 producers whose
links are 22% busy has a limit of 2.59 s.

| | Slowest read |
| --- | --- |
| Release 0.3 | 10.8 s |
| The background grows while its connections are 1.5 times as fast as the foreground's | 6.8, 6.6 s |
| And a reader tells the source when its own link limits a transfer | 3.2, 3.0 s; 4.4 s at a load average of 128 |

The first rule fails here because each reader of a broadcast divides its link among five sources, so its connections are no faster
than the put. Hand-offs beside a broadcast on full links did not change: a p99 of 1.29 times that alone, against 1.40
(`bench fan-in --readers 16 --size 100MB --campaign-pairs 4 --period 1.2s`, one run each, before the second rule).

Not built: a share of an estimated link rate, which a node that has only been 22% busy cannot know; and serving one put at a time
at the receiver, which looks like a stall to the others. `SendWindow` stays for repair, because it bounds the queue within a chunk.

## What remains

- A put over a cut path never reaches its consumer, because only chunks take detours. Its hand-off takes two transfers, up to 2.8 s.
- A path whose limit is per connection gets more connections only as its rate grows. No trial of more direct connections was built.
- Some runs of an overloaded link still send a quarter more bytes, as the table above shows.
- With objects of ten chunks, a trial is a fifth of the object. One path 20 times slower then gives worst bursts of 1.35 and 1.75 s.

## A token bucket looked like a recovery

With 15% of the paths slow, single bursts took 2 to 3 s against a limit of 0.8. I traced every trial and every dropped detour in `uneven_campaigns.py slow-paths`.

| Finding | Change |
| --- | --- |
| A rate limiter passes 132 KiB at once, so a path of 0.75 MB/s measured 2.2 MB/s after 100 ms. The remembered detour was dropped then, with the evidence of the slow path, in burst after burst. | The direct path must first have run for 300 ms or two chunks. |
| The new trial ran on a full link, where a detour gets an equal share, and failed at 1.97, 1.92 and 1.64 times the direct rate. | A path that lags is evidence already, so 1.5 suffices. |
| Two such failures paused that source's trials for 1.3 to 2 s. | That pause only triples, from 25 ms. |
| At the start of a burst, the link's average still covered the previous slow tail. Healthy transfers took that for headroom, and their trials used up the budget. | A young transfer must itself be below its share. |

The changes were measured together, not alternately, at load averages from 110 to 275. The worst hand-off from the sixth burst was within 1.2 s in 2 of 14 runs before (median 1.8 s, up to 3.1), and in 7 of 8
after (0.86 to 1.16 s, and once 1.78). Twelve more runs of the old code, four at a time on a saturated host, all fell behind and are not counted. My first guess, that messages needed detours too, explained none of the traced bursts.

With cut paths, a producer's get of a small model took 2.1 s: the version had retired, one holder said so, and the other was behind the cut. A first attempt now looks the version up again after one hedge timeout.

Later runs, two at a time at load averages from 105 to 370, were worse: 5 of 11 with slow paths were within 1.2 s (the others 1.23 to 6.0 s), and 5 of 11 with cut paths (1.21 to 6.3 s). They were not traced,
and the old code did not run beside them. Neither case has run on an idle machine since these changes, so the manual keeps its earlier figures.

## Runs with fixed pairs

`benchmarks/fixed_pairs.py`: two consumers each receive four 10 MB objects a second on 50 MB/s links, so a burst needs 0.8 s, and
no name can move. A shared 32-core AMD EPYC VM, at load averages from 40 to 250. The target is 1.2 s.
[Transfers](../docs/transfers.md) describes the mechanism.

| Paths of each consumer | Worst first burst | Worst later burst | Release 0.3 (one run) |
| --- | --- | --- | --- |
| All even, 2.5 MB objects | | 0.89, 0.90 s, at 1.01 bytes per byte | 0.82 s |
| One 20 and one 5 times slower (`--slowdowns 20 5`); 2.5 MB twice, and 10 MB | | 0.95, 1.17, 0.93 s | 4.5 s, and 3 s more per burst |
| One cut (`--slowdowns inf`); 2.5 and 10 MB | 0.99, 0.98 s | At most 0.84 s | 1.83 s |

With `--consumers 6 --size 2800000 --load 0.9 --model-size 25000000`, 24 producers read a model beside their snapshots. Their links'
spare rate allows 2.59 s, and the target is 1.5 times that. In one run, the slowest read took 1.16 times that, and the hand-offs beside it 1.34 s, against a limit of 0.9.
One consumer that is offered twice its link's rate receives 98% of that rate.

`benchmarks/several_adapters.py`: four links of 50 MB/s carry 3.89 times the rate of one with 100 MB objects, and **3.39** times with 10 MB (target: 3.5; one run each).
