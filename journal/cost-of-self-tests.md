# The cost of self-tests

## Question

[Beyond the full size](limits-beyond-full-size.md), the interfaces carried 1.42 and 1.62 bytes per snapshot byte, and plain TCP 1.01. Relays, second transfers, hedges and the models explain 1.27 and 1.33.
Do the [self-tests of links](degraded-nodes.md) send the rest, and what do they cost the hand-offs? Does the final trigger of the [late detours](detours-of-late-transfers.md) gain? One machine has neither
the long round trips nor the slow machines that start them. Alternate the variants on 50 machines.

## Answer

**The self-tests sent 17% to 23% as many bytes as the snapshots.** Their trigger, 150 ms below a quarter of the best known rate, is always true on a congested network: each read of the 10 MB model meets it, and so does each relay.
Only the tokens bounded them, at one stage per node every 5 s. 1,286 rate tests ran in 42 s on 200 nodes, and hardly any found a fault. About two thirds of the bytes were the helpers' control transfers.

200 nodes on 50 machines, 7 bursts of 260 MB, three alternating runs each, in seconds until delivery. *Exposure* counts the machine-seconds with over half of the CPU time stolen. "Later" means not within the run.

| Variant | Half | 90% | 99% | Last | Interface bytes per byte | Of those, tests | Relays | Exposure |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Limit, two runs | 2.4, 2.2 | 2.8, 2.9 | 3.7, 4.3 | 4.2, 5.1 | 1.01 | | | 82, 70 |
| Before | 2.4, 2.8, 2.7 | 3.3, 4.5, 4.2 | 9.6, 6.9, 10.4 | later, 9.4, 14.5 | 1.30 to 1.35 | 0.17 to 0.23 | 0.05 to 0.08 | 54, 154, 127 |
| A delay of 0.85 s after one passed test, and of 3 s after two | 2.9, 2.7, 3.1 | 4.4, 3.9, 4.7 | 6.2, 9.7, 14.9 | 8.8, 16.3, later | 1.21 to 1.26 | 0.06 to 0.08 | 0.06 to 0.08 | 175, 110, 225 |
| No self-test | 2.4, 2.8, 3.0 | 3.3, 4.2, 4.5 | 5.2, 7.5, 6.7 | 7.8, 12.1, 9.0 | 1.16 to 1.20 | 0 | 0.06 to 0.10 | 50, 129, 178 |
| No self-test, no late detour | 2.6, 2.6, 3.0 | 4.1, 4.5, 4.8 | 8.2, 9.2, 18.5 | 10.0, 14.4, later | 1.12 to 1.14 | 0 | 0.02 to 0.04 | 165, 130, 192 |

The first run of the limit failed, because its receivers started late. The times follow the exposure more than the variant, so the bytes are the only clear gain. The late detours shortened the 99% and the last in all three pairs, for 0.05 more bytes per byte.
In the four runs with the worst last hand-off, it came from a machine that had lost 50% to 70% of its CPU time, and sent 100 to 155 MB/s on average, where its producers needed 104 or 156. Only one of those machines was marked degraded.

## Decision

After three passed rate tests, the link must be slow for 3 s longer, until a minute has passed without a slow period. The first tests are a cost of the first bursts only. On a congested network, a link's real fault is therefore found in up to 4 s instead of 1.
The loss test keeps its trigger, because pings are cheap.

## What failed

- **A delay after the first passed test,** as measured above. In the simulator, a healthy consumer passes one test when its transfers begin, so every fault was found 0.85 s later.
- **Restarting the slow period after a loss test.** Those run every 150 ms on a slow link, so a delayed rate test never began.
- **Dropping the self-tests** was rejected. They find the [slow parts](degraded-nodes.md) that one machine's benchmarks inject, and the table does not show that they lengthen the tail.
