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

## Not built

- **Batches that the source schedules.** The source's `LinkScheduler` already orders the chunks of all shards, and the even case is at its limit. What the leader lacked
  was one number from the source. The choice of targets needs the leader's state, and would have to be copied.
- **Detours for overdue repair**, a change of one line, gave 1.17 to 1.47 in the last column and nothing in the others. It is the only remedy for the last object of a source whose paths are all
  slow. It stays off, because the trials' evidence and `status`'s slow paths assume foreground transfers.

These are simulated times. The tail at full size has not been measured again.
