# Hand-offs beside a broadcast

**Problem.** A broadcast raised the p99 of a 15 MB hand-off on 25 MB/s links from 0.64 to 1.02 s (1.61 times; the goal
is 1.5). The gate in `bulk-transfer.md` explains 0.2 s of that. The guess for the rest was that background streams
fill the link's queue, so that a small message is dropped and waits for a retransmission timeout.

Figures are from `rostrum bench fan-in --size 150MB --readers 32 --period 1.2s` with 6 or 8 `--campaign-pairs`, on 16
cores of a shared AMD EPYC VM. The variants of a table ran side by side, once.

## A receive window: the wrong guess

`ReceiveWindow` limits the TCP windows of a node's streams to what it receives in two round trips and 10 ms. With a
100 MB object it cut the retransmitted segments from 10,437 to 3,095. But the p99 beside the broadcast only went from
1.03 to 0.99 s, and a broadcast to 64 readers took 1.36 T instead of 1.25 T. Acknowledgements queue behind the node's own
uploads, so the real round trip is longer than the window allows for; and a reader that falls behind gets a smaller
window. With 20 ms, the cost disappears along with the bound, because the whole queue is 20 ms. With 5 ms, one hand-off
took 1.3 s. It stays in the code, off by default (`ROSTRUM_RECEIVE_WINDOW_LIMIT=1`).

A minimum retransmission timeout of 30 ms (`TCP_RTO_MIN_US`) did not remove the slow hand-offs either.

## The cause

Printing every sample showed that one hand-off in 10 to 20 took 0.25 s longer *without* a broadcast too, so the ratio
of two p99s was 1.04 or 1.6 by chance. TCP counted no timeout for these. `tc -s qdisc` did show drops, at the sender's own
interface: each stream queues about 128 KiB there, and seven streams overflow 500 KB. A packet that is dropped locally
is not retransmitted; a stream with nothing else in flight presumably waits for the 200 ms probe timer.

| Streams of the hand-off (24 readers, 100 MB) | Local drops before the broadcast | p99 alone |
| --- | --- | --- |
| 7 | 1,988 | 0.85 s |
| 3 | 112 | 0.62 s |
| 2 | 0 | 0.62 s |

Streams exist to use several cores, which a slow link does not need. **A fetch now has one stream per 16 MB/s that the
previous one reached**, and at least two.

## What remains

| With that change | p99 alone | p99 beside the broadcast | Ratio |
| --- | --- | --- | --- |
| **3 pieces at a time** | 0.61 s | 0.80 s | 1.32 |
| 4 pieces | 0.61 s | 0.88 s | 1.44 |
| 4 pieces, 20 ms receive window | 0.61 s | 0.88 s | 1.45 |
| 4 pieces, 14 ms receive window | 0.61 s | 0.95 s | 1.56 |

The rest is the chunks in flight when the hand-off starts, 42 ms each. The broadcast is fastest with five or more
(`fan-in.md`), so a node uses three only if it has had foreground traffic in the last 10 s. The gate also counts up to two
of those chunks towards the background's tenth, which should save a 15 MB hand-off one chunk; that gain was too small to
isolate. Pausing a chunk in the middle was rejected: its reader could not tell that from a failed source.
