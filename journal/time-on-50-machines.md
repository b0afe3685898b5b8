# Where the time goes on 50 machines, with detours and the group assigner

## Question

On one machine, slow paths and members are the ones that we configure. Do detours, the assigner and the hedge rule keep hand-offs level on
separate machines, whose paths are slow for reasons that we did not model? 50 machines are the fewest that showed the tail of
[the full-size run](time-at-full-size-0.3.md).

## Answer

**The 90% is level, at 1.3 to 2.2 times the limit's. The last is not.** At 300 MB it fell up to 26 s behind, on the two producers of one machine that had
a third of its CPU time. At 200 MB nothing grows, and the worst hand-off was 9.0 s, against 23.2 s with 0.3 on the same machines.

## Method

Commit 89604e6. 200 nodes in 25 racks, four on each of 50 virtual machines with 4 cores; `--ram 2500MB --disk 5GB`. 120 simulation, 40 analysis and 13 training ranks in
Python, 12 bursts 5 s apart, 3 MB reduced objects and a 10 MB model, in an otherwise empty space and without a fault. The ranks and the limit are those of
the full-size run: plain TCP in 1 MB pieces to whichever of eight consumers takes them, one burst before and after. **Each row ran once**, in the order shown, and the
slow machines change within minutes. Traffic crosses software tunnels on the same cores. All 12,309 payloads matched their digests, and every snapshot was delivered once.

| Seconds from the due time; ranges are over the bursts | Half | 90% | 99% | Last |
| --- | ---: | ---: | ---: | ---: |
| **300 MB.** Limit, before and after | 2.1, 2.2 | 2.2, 2.8 | 2.5, 5.6 | 2.5, 5.9 |
| Burst 1: acknowledged | 2.4 | 3.9 | 7.8 | 12.3 |
| Burst 1: delivered | 2.4 | 4.0 | 7.8 | 12.5 |
| Burst 1: reduced object at training | 2.5 | 4.1 | 7.9 | 12.9 |
| All bursts: delivered | 2.4 to 3.4 | 3.7 to 4.8 | 7.8 to 18.5 | **11.3 to 26.2** |
| The same without that machine's two producers | 2.4 to 3.3 | 3.4 to 4.5 | 4.7 to 10.6 | 4.8 to 11.1 |
| One read of the model | 0.4 to 0.8 | 0.6 to 1.2 | 1.1 to 2.6 | 1.2 to 3.1 |
| **200 MB.** Limit, before and about a minute after | 1.5, 1.6 | 1.9, 2.2 | 2.5, 2.7 | 3.8, 2.8 |
| All bursts: delivered | 1.6 to 1.9 | 2.3 to 3.3 | 2.5 to 8.6 | **2.6 to 9.0** |
| 0.3, all bursts: delivered | 1.6 to 2.3 | 3.1 to 4.0 | 4.6 to 20.9 | **8.3 to 23.2** |
| Limit, after 0.3 | 1.6 | 1.8 | 2.1 | 2.9 |

| The first 4 s of burst 1 at 300 MB | Mean over the machines |
| --- | --- |
| Computing | 4.7% of the cores in nodes, 1.5% in ranks |
| Sending | 24% in the kernel and tunnels. Links were active 84% of the time, at 195 MB/s |
| On disk | 4% of the time |
| Waiting | 59% idle, for bytes; 11% taken by other tenants, and 71% on the worst machine |

## Why the last were last

| Cause | Evidence |
| --- | --- |
| A slower machine | The last of every burst at 300 MB came from node n116, whose machine lost 65% of its CPU time. It sent 93 MB/s, and its two producers needed 120. `status` called its nodes `degraded`. No detour helps a producer whose own link is full. |
| More work on that machine | It also received 47 MB/s, partly for its analysis rank, and each byte costs the tunnel's CPU time. Plain TCP from it took 2.4 s before the run and 3.6 s after, against 2 to 12 s for a put. Whether the machine or Rostrum's use of it differed is not known. |
| Waiting for the previous put | A rank puts one snapshot at a time, so each put above 5 s adds to all later ones. |
| Not a cause | Second transfers: 28 of 1,440, against 349 of 600 in the first burst of 0.3 at full size. Relays carried 9% of the bytes sent, hedges 0.7%, and repeated chunks 0.1%. |

## What to try next

- A degraded node should receive nothing that another could take, so that its machine's CPU time goes to its own producers.
- The assignments do not settle: 54 to 88 of the 120 names moved in every burst, and one member took up to 10 snapshots of a burst instead of 3. The median at 300 MB rose from 2.4 to 3.4 s,
  which may be that imbalance or the machines' drift. The assigner now [discounts noisy rates](group-assigner.md#noisy-rates), which was measured only in the simulator.
- `status` listed 13 to 16 problems throughout, mostly slow paths, some with a direct rate of 0. That is too many to read at full size.
