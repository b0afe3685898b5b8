# Hedging a slow repair

## Problem

On [320 machines](separate-machines.md), a rack's repair was 99% complete after 30 s and ended after 38 s. We suspected
a few slow pairs: a transfer was replaced only below 256 KiB/s.

`SlowRepairTest` reproduces such a tail with whole nodes in simulated time. One source has eight objects to send, for
which its link needs 8 s, and two of the ten targets are 20 times slower.

## Options

| Option | Verdict |
| --- | --- |
| Restart a slow transfer on another target | Rejected on paper. A leader sees only its own shard, so every transfer of a source that serves many shards looks slow. A restart would discard the progress of exactly the sources that decide the repair time. |
| Add a second target, and let both finish | Rejected on paper. After the same misjudgement, the busiest source sends everything twice. |
| **Add a second target, compare their progress, and cancel the slower** | A misjudgement costs one stream until the next comparison, and the attempt with the most bytes is kept. |

## Results

40 seeds each. The last column is the case in which no hedge can help: the source's own link becomes four times slower.

| Design | Median | Worst | Slow source, relative to its link's limit |
| --- | --- | --- | --- |
| No hedge | 23.7 s | 41.9 s | 1.04 |
| Rate since the request; backoff per transfer | 8.6 s | 16.1 s | 1.13 |
| Rate since the first chunk; backoff per source | 8.7 s | 17.4 s | 1.09 |
| The chunk in transit counts as received | 8.6 s | 26.7 s | 1.05 |
| **A target that lost is avoided; a hedge after 8 s if no transfer has completed** | **8.6 s** | **14.1 s** | **1.05** |

With slow targets, the source sends 6% more bytes than it must.

The first design started 140 needless hedges among the 1,000 transfers of `rostrum bench repair`, because time spent
waiting for the source counted as a low rate. The second started 44. Progress counts whole chunks, which the third
allows for; we did not count its hedges. It hedged later, and a cancelled slow target had no load, so it attracted the
next transfer.

## Limits

A hedge changes the target, so it does nothing for a version whose only source is slow. We have not repeated the run on
separate machines, and its slow transfers were never traced, so the gain there is a prediction.

## One chunk is no evidence

In 1 of 100 seeds the repair took 26.7 s: a slow attempt completed a chunk just after the hedge had started, and the fast
hedge was cancelled. Waiting only for the hedge's first chunk did not help. The comparison now waits until either attempt has
received two chunks. The worst of 100 seeds is 16.5 s, and the median is unchanged at 8.8 s. A slow source now takes 1.14
instead of 1.05 times its limit; the test's objects have only two chunks, so that is the most that one more chunk can cost.
