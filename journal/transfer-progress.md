# The assigner follows each transfer's progress

## Problem

[The first assigner](group-assigner.md) saw only when a planned object had arrived, and attributed all of the time to the member. It was level in the simulator and
late on real links. A table of each burst, with every put's start, commit, member and delivery, showed why.

| Cause | Evidence in `uneven_campaigns.py` |
| --- | --- |
| A version stayed on a link that had become slow | Its put committed on a standby after 0.5 s, and it moved only to an idle member, 2.3 to 3.4 s later. At 96% load no member is idle |
| One late transfer made its member look slow | Members got 1 to 8 versions of a burst, of 4.8 on average. On [50 machines](time-on-50-machines.md), 54 to 88 of 120 names moved in each burst |
| A member looked idle just before its own burst | Each move made another member late |
| A full link's backlog was in the producers | Its forecast never exceeded one version of each name |
| A rate belonged to the member, never to the path | Across two zones, puts took 0.5 s or 3 s on the same member |

The simulator had shown none of this, since its links served one object at a time and its producers never waited. It now shares links by weighted max-min fairness,
reports progress in whole chunks, and has waiting producers, racks and zones.

## Design

| Part | Rule |
| --- | --- |
| `ReceiveLink` | The member's node reports the bytes of its planned objects every 80 ms. A sample of the capacity is the best rate since a transfer began, since a slow producer prolongs a burst without slowing its start. Two transfers must confirm a loss. |
| Late transfers | One whose link lags, or that outlasts all concurrent ones, moves by its predicted finish. The shard tells a running put's producer, which adds the new member as a target. An object without a plan is followed from its first offer. |
| `PutSchedule` | A name's next put counts towards its member's forecast, with a weight that rises to 1 when it is due. For a put that waits at its producer, that replaces what its predecessor has sent, so the forecast does not depend on the phase. |
| `SlowPaths` | Up to 8 slow members for each producer. An untried path counts as fast, so a name moves until it has a fast one. One slow transfer suffices while an eighth of the names are delayed by their paths; otherwise it takes two or three in a row. |
| Exchange | A name whose member is in its producer's rack is swapped for one that is due on another member. |

Rates for each pair of racks were the alternative to `SlowPaths`. They would learn faster where zones consist of whole racks, but nothing from the benchmark, whose racks span both zones.
I did not build them.

## Results

Worst hand-off from the sixth burst, in seconds, on one shared machine of 32 cores. Before is 63561fc. After also includes the degradation of slow links and changes
to standby placement. The runs are in order; the second pair alternated while the load average rose from 200 to 545, and the third ran at 400 to 500.

| Case | Target | Before | After |
| --- | --- | --- | --- |
| `even` | | 1.04, 3.97, 2.02 | 0.84, 7.36, 1.28 |
| Its bytes per delivered byte | 1.05 | 1.03, 1.27, 1.15 | 1.01, 1.37, 1.03 |
| `uneven-links` | 1.33 | 2.77, 2.13, 2.14 | 1.13, 4.37, 1.17 |
| `slow-link` | About 2.2 | 11.4, 8.5 | 1.32, 5.32, 1.97 |
| `frozen-member` | About 2.2 | 6.82, 3.63 | 1.55, 6.61, 2.23 |
| `throttled-node` | About 2.2 | 2.15, 8.46 | 1.63, 9.85 |
| `zones` | 1.35 | 20.8, 13.2 | 4.31, 11.8, 1.96 |

In the second pair the processes stalled for up to a second, and the new code was worse in four of six cases. It ran later, under more load, but its moves after a stall may also cost more
than they gain; that is not separated. In the other runs `zones` falls after its first bursts instead of growing.

| Step, in the order made; single runs | `slow-link` | `uneven-links` | `zones` |
| --- | --- | --- | --- |
| Before | 7.4 | 1.9 | 19.3 |
| Progress, late transfers, the schedule and slow paths | 2.4, 9.8 | 1.7, 1.6 | 10.5, 6.8 |
| A move survives a race with the commit; the exchange | 1.3 | 2.0 | |
| A slow link is no slow path; a new assigner assumes full bursts | 1.9 | 0.94, 0.92 | 4.6 |

| Simulator, 12 seeds | Worst hand-off |
| --- | --- |
| A link falls to a tenth, and the rest are 96% busy, for 54 bursts | 1.08 to 1.35 s |
| 120 names on 40 members in two zones, whose link carries a third of the first burst's crossings | 2.4 to 3.4 s in the first burst, at most 0.83 s from the thirteenth |
| The same group with a slow member, two producers that need 0.9 s, and 20% noise | 0.93 to 1.24 s |
| The shape of `zones`, for 30 bursts | 3.4 to 13.1 s; most seeds still grow |

On 50 machines, one run moved 1 to 12 of 120 names in a burst, and 1% of the objects took a second transfer. One name was up to 17.5 s late. Its records fit a version that
had lost its plan with its assigner, and waited on a slow member. Such objects are now followed too, which has not run there.

## What stands in the way of two small zones

The links are 90% busy, so a producer makes up 0.1 s in each burst, and the first burst alone leaves it 1 to 2 s behind. The target of 1.35 s from the sixth burst
needs a nearly perfect second burst. But an untried member is in the other zone in three of five cases, and every member needs exactly four names, so each miss displaces a name
that was in its zone. Inferring the zones from all producers' results, as the signs of a rank-1 factorization of the slow and fast pairs, would remove the misses. It is not built.

## What failed

| Attempt | Result | Change |
| --- | --- | --- |
| Any lagging put moved, in its first half, up to three times | A slow producer's 0.9 s became 1.8 to 3.7 s. Across zones, the discarded bytes crossed the full link again | Only in its first quarter, if two producers lag on that link or it has shown no better rate |
| All bytes on the link during a transfer explained its time | A transfer across zones overlapped the next burst, and looked healthy at 1.9 s | Only as many bytes as ran at once count |
| One slow transfer marked its path | 13% to 17% of the versions moved under random path times, with a limit of 4% | The weights above: 3.3% |
| A member's transfers were judged against the median link | Every name of a slower link had a slow path, which hid that link's queue | Its own capacity counts from the second sample |
| A move that the commit had overtaken counted as one of the two | The version stayed on the slow link: 9.8 s | The node passes it on when its event arrives |
| A plan counted as a running transfer | An idle member took no backlog for 10 s, because its planned version waited for that backlog | A plan whose node has no copy does not count |
