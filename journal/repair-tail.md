# The long tail of a rack's repair

## Problem

At full size, a rack's repair took 47 s, and 22 s of that went to the last 40 of 431 versions. A leader saw only its own transfers, so it
could not tell a source whose link is full from one that is idle behind three slow transfers. To be safe it kept three transfers per source, and hedged
only against the best rate of a *shared* link, after none had ended for a while.

## Method

`RepairTimeTest` runs 24 whole nodes in simulated time. Each of six sources has eight objects of one second to send. The figure is the time
from the death to the last repair, over what the busiest source's link needs. Ranges are over four to six seeds.

| Cumulative | A quarter of the paths 10x slower | Slow targets, 10x | One source's paths 6x slower | Its link 4x slower | Slow paths and source, 40% load |
| --- | --- | --- | --- | --- | --- |
| Before | 1.31 to 1.71 | 1.49 to 1.96 | 2.30 | 1.05 to 1.11 | 1.54 to 1.87 |
| Only: double the window of a source that is over half idle | 1.31 to 2.01 | 1.49 to 2.21 | 1.65 | 1.10 to 1.49 | 1.34 to 1.84 |
| Only: hedge against its spare rate, and cancel a hedge that gets no third of that | 1.31 to 1.76 | 1.27 to 2.01 | 2.30 | 1.04 | 1.55 to 1.92 |
| Both | 1.31 to 1.64 | 1.27 to 2.41 | 1.65 | 1.04 to 1.05 | 1.21 to 1.68 |
| Hedge to a target that was fast, and sample progress early | 1.19 to 1.55 | 1.20 to 1.50 | 1.65 | 1.04 to 1.05 | 1.19 to 1.53 |
| **Wait 4 s after such a hedge has lost** | 1.19 to 1.80 | 1.20 to 2.01 | 1.65 | 1.04 to 1.05 | 1.19 to 1.98 |

Without slow parts the ratio is 1.01, and 0.98 to 1.05 under load. The last row gives some of the gain back. It keeps the cost of needless hedges under 15% for objects of only eight chunks
whose source's link becomes slow, which `SlowRepairTest` requires; without it that was 16%.

## What failed

- **Hedging every slow transfer of an idle source at once** took 1.55 to 1.63 times the limit when the link itself had become slow: each hedge ran until it had two chunks.
- **A wider window alone** makes each transfer look slow, and starts more of those hedges.

## Needless hedges of a slow source

`SlowRepairTest.HedgesCostLittleIfTheSourceIsSlow` allows 1.15 times the link's limit, and 5 of 40 seeds took 1.165. Those started a second hedge before the first had been
compared. The other columns are the mean and the worst of 12 seeds of `RepairTimeTest`.

| | Slow source, 40 seeds | Slow paths | Slow targets | Slow and loaded |
| --- | --- | --- | --- | --- |
| Before | 1.144, 1.165 | 1.48, 2.17 | 1.49, 2.01 | 1.47, 1.71 |
| No hedge while the source keeps a total rate that a hedge did not raise, and no wait of 4 s | 1.134, 1.191 | 1.52, 2.75 | 1.44, 1.69 | |
| **No hedge for 1 s after one to a fast target began; 16 s instead of 8 s after the second such loss** | 1.135, 1.144 | 1.46, 1.95 | 1.48, 2.35 | 1.43, 1.63 |

The second row mistook a source whose other transfers had just ended for a saturated one.

We had blamed the hedges for all of that 14%. A run with a single hedge still took 1.129. Nearly all of it is lost when the transfers become overdue:
each reconnects in its new class and discards the chunk in transit, which is an eighth of an object in this test. So the change of class now waits for the next chunk's arrival.

| Longest wait | Slow source: mean and worst of 40 seeds | 40% load, 6 seeds | Slow and loaded, 6 seeds |
| --- | --- | --- | --- |
| None | 1.135, 1.144 | 0.94 to 1.06 | 1.33 to 2.00 |
| 1 s | 1.090, 1.103 | | |
| **2 s, half of `failure_timeout`** | 1.053, 1.062 | 0.97 to 1.06 | 1.32 to 1.96 |
| 4 s | 1.053, 1.062 | | |

A transfer that gets no chunk becomes overdue 2 s later. The minimum share serves some transfer of its link meanwhile, and that one changes its class.

## The tail at full size

[There](time-at-full-size-first-run.md), the last 36 versions took from 18 to 37 s. Two further scenarios of `RepairTimeTest`, which are not committed, looked for that shape (4 seeds each).

| Beside puts at 40% of a normal link | Half | 90% | Last |
| --- | --- | --- | --- |
| A quarter of the targets are 10 times slower | 8 to 9 s | 12 to 19 s | 14 to 31 s |
| One source's link is 4 times slower, so that its own producer saturates it | 8 to 9 s | 43 to 47 s | 48 to 61 s |

The second has it. The slow link needs 32 s for its versions alone, so repair already gets a half to two thirds of it. With two replicas there is no other source, and another target or a detour
uses the same link. What remains is to stop that node's puts, which gains at most a factor of 1.5 to 1.9 and lengthens the hand-offs that are already last, or to keep a third replica. Neither was done.
That the sources at full size were such machines is still not traced.

## Not built

- **Batches that the source schedules.** The source's `LinkScheduler` already orders the chunks of all shards, and the even case is at its limit. What the leader lacked
  was one number from the source. The choice of targets needs the leader's state, and would have to be copied.
- **Detours for overdue repair**, a change of one line, gave 1.17 to 1.47 in the last column and nothing in the others. It is the only remedy for the last object of a source whose paths are all
  slow. It stays off, because the trials' evidence and `status`'s slow paths assume foreground transfers.

These are simulated times.
