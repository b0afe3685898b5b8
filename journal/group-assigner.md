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
without them were as slow. [The causes](#why-real-links-differ) were traced later.
With four racks, about a quarter of the versions went to a member in the producer's rack, which takes a second transfer, and one run had a false suspicion.
The forecast does not price the former: the domain only breaks ties.

On 50 separate machines (300 MB, 120 producers, 40 members), the 90% stayed level at 3.7 to 4.8 s, but 55 to 88 of the 120 names moved in every burst, and
one member took up to 10 snapshots. The likely cause is that a rate there belongs to a path, and the model attributes it to the member. See [noisy rates](#noisy-rates).

## Why real links differ

I logged every plan, arrival and move of the assigner. Runs with a load average of 30 were as slow as those with 100, so it is not only CPU starvation.

| Cause | Evidence | State |
| --- | --- | --- |
| A [false suspicion](first-burst.md#the-remaining-false-suspicions) replaces the assigner in the first burst | Plans were lost, and objects that were still arriving moved to members that only looked idle | The suspicion is fixed. A new assigner after a real failure still starts without plans |
| A stalled link is never overdue at 80% load | Each burst added 0.8 s of expected time, and 1.2 times that is a period. A link at a tenth got all four names in three bursts running | Fixed: only the bytes that were due count. In the simulator it gets at most two more bursts instead of three |
| The backlog of an overloaded link is in the producers | A rank begins a put only after its previous one. Members with 1.14 and 1.2 s of transfers per 1 s period kept their names, since no forecast exceeded 1.2 even splits, while another was 40% busy. The simulated producers did not wait | Fixed by [the schedule of puts](transfer-progress.md) |
| A late put goes to a member that is idle only until its own burst | That member is late in the next burst, and passes a name on | Likewise |
| A member in the producer's rack takes a second transfer | The last names of the first burst have no other choice, and never move. Each of 24 adds 4% to the 1.04 times the bytes of a run without any | Fixed by an exchange of two names |

| `uneven_campaigns.py`, worst hand-off from the sixth burst | Target | Listeners alone | With the changes to the assigner |
| --- | --- | --- | --- |
| `uneven-links`; three alternating runs at a load average of 126 to 276 | 1.33 s | 2.59, 1.86, 1.98 s | 1.07, 2.09, 2.34 s |
| Their bytes per delivered byte | | 1.15, 1.18, 1.15 | 1.07, 1.08, 1.07 |
| `slow-link`; one run, with the discount of the next section's second last row | About 2 s | 11.6 s | 7.2 s |
| `even`; likewise | 1.05 times the bytes | 1.61 s, 1.17 | 0.92 s, 1.06 |

A second benchmark ran beside some of the single runs. Both hand-off targets were still missed, and [a model of progress](transfer-progress.md) has since replaced the overdue rule. With one of six links at a tenth, the others are 94% busy before any second transfer, so no member is idle and can take
an object that is stuck, and a backlog hardly shrinks.

I also tried moving a name from a link that had been busy for a whole even split to the member with the lowest product of load and time per byte. Two runs took 1.95
and 3.74 s, and a stalled link got more plans in the simulator. A name's load is averaged over 20 s and was a fifth to a half of the true one, so I dropped that.

## Noisy rates

`NamesSettleUnderNoisyPaths` has 120 names on 40 members whose links are 43% busy and vary by 30% between bursts. Half of the paths are slower than the links, and
two producers are always slow. It shows the symptom of the 50 machines, although less of it. The noise is the median over the members of the mean of |ln(sample / estimate)|.

| Change | Versions that changed member | Most versions of a burst on one member |
| --- | --- | --- |
| None | 13.1% | 7 |
| A sample is the best rate of any prefix of its arrivals | 17.9% | 8 |
| A move must gain 25% or 40% of the finish time | 12.9%, 10.5% | 10, 7 |
| A rate moves towards the median by up to exp(2 noise) | 14.0% | 5 |
| A transfer is overdue later by that factor | 7.8% | 8 |
| A put is late later by its square root | 6.3% | 6 |
| The last three together | 0.6% | 4 |
| **The same with a factor of exp(5 (noise - 0.2)), from 1 to 2** | 2.5% | Not counted |

The second last row made real uneven links worse: 2.6 to 6.5 s in five runs, against 2.0 to 2.3 s. Overloaded links cause a noise of 0.1 to 0.15 themselves, and the
tolerance then kept them overloaded. Hence the threshold. The rates are now measured [from progress](transfer-progress.md).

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
- **Each subscription keeps its own poll at each shard.** 2,500 idle wildcard subscriptions on 4 shards make 2,500 polls a second, which took 18% of a core in the leaders' consensus threads and 12% in the
  subscribers' nodes (one run at a load average of 100; as members of 13 groups, 27% and 34%). That is also one leader's rate at 10,000 subscriptions. One poll for each node and shard would divide it by the
  subscriptions per node, which is 1 in the campaign, whose 264 consumers cost a leader 0.5% of a core. It would couple the subscriptions' credit, so it is not built.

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
