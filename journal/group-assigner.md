# One assigner, and versions that choose their member

## Problem

[Each shard balanced its own names](group-assignment.md) by offered bytes, and never measured what a member completed. With three names per member and
analysis 84% busy, one death left three members over 100% busy for good, while the others idled. A slow link or a slow member had the same effect, and
`status` named nothing.

## Options

`GroupBalancingTest` runs the real shard, node and assigner code in simulated time. The same test, without its checks of `status`, ran against the balancing
shards of commit 66f9ddb. It has 60 names on 20 members, one burst a second and 0.28 s per version; the fault is at burst 5. Figures are the worst time in
seconds from a burst's start until a version's processing starts, over bursts 6 to 60, for one seed. Noise is log-normal with a deviation of 0.3.

| Case | Limit | Shards: 1 kB, 30 MB | Assigner: 1 kB, 30 MB | Versions that changed member | Bytes per byte put, 30 MB |
| --- | --- | --- | --- | --- | --- |
| No fault | 0.56 | 0.60, 0.63 | 0.60, 0.63 | 0, 0 | 1.00 |
| With noise | | 1.28, 1.14 | 0.89, 1.03 | 12%, 6.5% | 1.03 |
| A member leaves | 0.84 | 7.4, 7.4, growing | 0.95, 1.00 | 5%, 8% | 1.00 |
| With noise | | 7.9, 7.7, growing | 0.92, 1.45 | 10%, 10% | 1.04 |
| A member needs 0.40 s | 0.84 | 11.7, 11.7, growing | 0.88, 0.91 | 2%, 3.5% | 1.00 |
| With noise | | 15.0, 12.7, growing | 0.86, 1.21 | 10%, 7% | 1.03 |

| Other cases | Limit | Shards | Assigner |
| --- | --- | --- | --- |
| 24 names on links from 0.5 to 1.5 times the mean, 80% load, after five bursts | 0.80 | 58.6, growing | 0.94 |
| One of six links at a tenth for 5 s; from 2 s after it recovers | 0.60 | 42.6 | 0.81 |
| First burst, 600 puts of 300 MB on 200 members | 0.90 | 2.21 | 0.92 |
| A member leaves, and all poll for a thread pool | 0.84 | 13.0, growing | 2.25, level |
| 80 tasks of 0.1 s on 4 members, one ten times slower; start of the last | 2.5 | 19.0 | 2.50 |

A model that only planned, at each put, was slower under noise than no move at all (1.45 against 1.18 s). Here noise makes the assigner faster than fixed names,
because most of its moves are made late, when a member is idle, and need no prediction. The 30 MB columns show the price of binding early: a second transfer
must gain half a service time and twice its own time, so those cases stay up to 0.5 s above the small objects'.

## Real processes

`bench campaign` with the same shapes, on a machine with a load average of 70 to 140 on 32 cores. Figures are the last hand-off of each burst, in seconds.

| Case | Limit | Measured |
| --- | --- | --- |
| 100 kB, no fault; one run | 0.56 | 0.57 to 0.63 from the fourth burst |
| A member is killed; one run | 0.84 | 0.86 to 1.01 |
| A member is 43% slower; one run. `status` names it after 9.8 s | 0.84 | 0.82 to 0.99 |
| 2.5 MB on uneven links, worst of bursts 6 to 14; six runs | 0.89 | 2.3 to 5.2, at 1.2 to 1.5 times the bytes |
| The same without detours; four runs | 0.89 | 1.5 to 6.6, at 1.05 to 1.33 times the bytes |
| The same on even links; two runs, alternating with the balancing shards | 0.80 | 0.93 and 0.99, against 1.97 and 1.68. Two earlier runs had 2.7 |
| One of 8 members is ten times slower; one run. `status` names it after 2.8 s | 0.6 | 1.62, and 0.62 from the sixth burst after |
| 80 tasks of 0.1 s on 4 Python members, one ten times slower, until all are done; four runs | 2.6 | 2.70 to 2.75 |
| A frozen member's version reaches another; three runs | | 0.74 to 0.77 |

The uneven links miss 1.5 times the limit, although they do not grow. The slow runs had about 1.2 times the bytes or more, which at 80% load leaves little to
catch up with, and the worst began with a put of 3 to 5 s in the first burst, before any rate is known. One pair of runs pointed at detours, but further runs
without them were as slow. The cause was not traced.
With four racks, about a quarter of the versions went to a member in the producer's rack, which takes a second transfer, and one run had a false suspicion.
The forecast does not price the former: the domain only breaks ties.

On 50 separate machines (300 MB, 120 producers, 40 members), the 90% stayed level at 3.7 to 4.8 s, but 55 to 88 of the 120 names moved in every burst, and
one member took up to 10 snapshots. The likely cause is that a rate there belongs to a path, and the model attributes it to the member. That is not tuned yet.

## Decisions

- **The member's node gives names away.** Only it knows which events the client has not received. It discards them and tells the shard, so a move needs no
  round trip to take them back, and cannot repeat a version whatever the assigner believes. Shards send the assigner nothing but plans.
- **The even split comes from the previous burst's peak.** When a burst begins, the outstanding work is near zero, and every second name would look late.
- **A queued version moves only after half a service time.** Before that, a member is idle only because its own versions have not arrived.
- **Equal loads are still a rule.** Hashing gives the busiest of 200 members 7 to 11 of 600 names. One loop in the assigner evens that before the second burst. A
  member that was late with a fair share is exempt for 15 s; otherwise the two rules undo each other.
- **A member that polls for an overdue name keeps it.** The earlier design moved the name and repeated its versions after 10 s. Now such a member delays a moving
  name by about its usual hold time, once in eight of those, and `status` names it.
- **The client gives its buffer back by itself**, after 0.2 s without a poll. A request from the node would need a thread that always listens. A batch grows only
  while the client finishes one within 5 ms, so little is fetched twice.

## What failed

| Attempt | Result | Change |
| --- | --- | --- |
| A moved version joined the end of its new member's queue | With noise, single versions took 1.76 and 1.80 s: they moved just before a burst, and waited behind it | It goes first: 1.15 and 1.11 s |
| The receive rate was only averaged | A link that fell to a tenth got six more objects, and `status` missed it: 5.0 s. Each new plan even lowered the forecast, since the elapsed time was subtracted from more bytes | An overdue transfer replaces the estimate: 1.0 s, and 0.81 s with the next row's change |
| A sole member reported rarely | The first member to join seemed to receive slowly, and lost all its names in the second burst | Arrivals carry their age |
| A thread pool's backlog was its held count times its service time | Two pools with 30 s per version and idle threads exchanged a name every 35 s, which stalled it each time | Only hold time above the member's minimum counts as waiting |
| Each arrival was a sample of the receive rate | The simulated links serve one object at a time, but real ones share, so the first of four arrivals looked four times too slow. Weights swung, and objects that had nearly arrived were moved: 2.5 to 5 s on uneven links, at up to 1.43 times the bytes | A sample covers all concurrent transfers; a missing object moves only to an idle member, for six times its transfer time; loads are not evened during a burst |
| Each join compared every unsent name with the new members by rendezvous score | 2,000 joins with a backlog of 400,000 names did not finish in 280 s | Joins within 0.2 s share a scan, in which a name draws one member |
| A node dropped a returned name's events until the shard's count of changes reached its own | A new leader counts from 0, so the name stalled or skipped versions. Random tunables with leader changes found it in 18 of 20 seeds | The node keeps the highest confirmed count |
