# The tail behind a lossy link

## Problem

When a consumer's link loses 15% of its packets, the worst hand-off exceeded its target of 2.0 s in two of five runs, at 3.64 and 2.25 s. The suspects were the late detours and the checksums of messages.

## Causes

Neither: sixteen traced runs started no late detour, and a dropped packet fails no checksum. The earlier code had missed in 2 of 8 runs too. The traces listed every plan, move, hedge and trial, and showed several independent causes.

| Cause | Example | Change |
| --- | --- | --- |
| A put's estimate divided its missing bytes by its mean rate, so one missing chunk never justified a hedge. | The last chunk took 1.6 s, through TCP's doubling timeouts. | A stall in the last two chunks is expected to last as long again. |
| The member on the lossy link kept its names, because its own put delayed its acknowledgement while it polled. This is inferred from puts that went there without a plan. | Two names went to that node a second after its degradation: 3.3 s. | On a degraded node, a member keeps a name only after half of `failure_timeout`. |
| A version that had arrived moved to a member that was idle between two bursts. The source's forecast counted its next burst, and the destination's did not. | It would have waited 0.2 s, and its second transfer took 1.1 s. | Both forecasts are corrected for large versions. Simulated, with a member that becomes slower: 2.00 s before, 1.71 with the first correction, and 1.69 with the second or both. |
| A move reaches its shard through the slow member, and so over the lossy link twice. | 0.6 to 1.6 s passed before a move took effect. | None; see below. |
| At 40% of its rate the link counts as the limit, so two of four transfers move and the others are expected to speed up. They do not. | The two that stayed took 1.6 and 2.1 s. | None; see below. |

## Options

Worst hand-off in seconds, on an idle 32-core VM with 12 spaces at once. Two further rounds are left out, because the host withheld the virtual CPUs for 900 s in each, and every variant took up to 14 s.

| Variant | Lossy link | Two zones | Slow paths |
| --- | --- | --- | --- |
| Before | 1.26, 1.31, 1.32, 1.35, 2.02, 2.02, 2.53, 3.62 | 3.01, 4.16, 4.54 | 0.87, 1.11, 1.22 |
| The two forecasts | 1.30, 1.31, 1.32, 1.41, 1.54, 2.05, 2.70, 2.85 | | |
| The stalled put, the kept names, and eager moves | 1.25, 1.26, 1.32, 1.33, 1.33, 1.41, 2.68, 3.83 | | |
| All | 1.22, 1.35, 1.40, 1.48, 1.50, 1.57, 2.16, 2.42 | 4.57, 5.47, 6.23 | 0.84, 1.23, 2.65 |

*Eager moves* were four changes: the assigner told the shard of a move itself; a link counted as the limit only from 55%; a stall raised the assigner's estimate too; and a member that had lost a transfer got no new name for 3 s.
They were not kept. Eight runs cannot show their gain, the zones and the slow paths were worse with them, and each move of a 300 MB transfer discards its bytes.

## Result

**The target is still missed, and the runs show no gain.** Each change removes a traced wait and has a test that fails without it, but the other causes decide the worst hand-off.
These ran on a shared machine, at a load average of 50 to 1,100 from other jobs, with a raised scheduling priority. The sets did not alternate, and the first had 8 bursts instead of 16.

| Code | Lossy link | Two zones |
| --- | --- | --- |
| Before | 1.13, 1.30, 1.59, 1.86, 1.94, 1.95, 1.96, 2.18, 2.18, 3.29 | 0.92, 2.14, 2.35, 2.79, 3.54, 6.13 |
| The forecasts and the kept names | | 1.51, 1.95, 3.92, 4.13, 4.38, 4.42, 5.11, 5.15, 5.21, 6.07 |
| Also a stall at any point of a put | 1.17, 1.31, 1.34, 1.34, 1.36, 1.47, 1.48, 1.68, 1.98, 2.38 | 2.45, 2.72, 3.03, 4.23, 5.94, 6.11, 6.22, 7.78, 8.15 |
| **Also a stall in the last two chunks** | 1.36, 1.39, 1.49, 1.51, 1.77, 2.02, 2.09, 2.16, 2.34, 3.52 | 0.99, 1.13, 2.83, 2.97, 4.12, 4.43, 5.62, 6.77 |

The third row may be better on the lossy link, but without the raised priority it missed in 6 of 8 runs. It was worse across zones, probably because its hedges cross the saturated link. The forecasts may cost something there too.
With that code, slow paths took 0.83, 0.88, 0.91, 0.99 and 1.03 s.

## What stands in the way

**The lossy link.** Only the member reports its progress, and each lost report or advice costs 0.2 s or more. The other five links are then 96% busy, so a transfer that moves after *t* seconds ends at about *t* + 1.1.
The target therefore needs every move within 0.9 s, and the first report that showed the fault came after 0.27 to 0.86 s. The producers know their progress without that link, and would have to report it.

**Two zones** are as [before](transfer-progress.md#what-stands-in-the-way-of-two-small-zones). They carried 1.14 to 1.33 bytes per byte in the runs above, and their links have room for 1.11, so the backlog of the first bursts cannot drain.

**The first burst** had 0 to 4 second transfers of 24 in the runs without zones, 1.2 on average, which is 5%. One object is 4.2% of this burst. At full size it was 0.5%.
