# Where the time goes at full size (9c1f9fce)

## Question

[Release 0.3](time-at-full-size-0.3.md) had no steady state on 250 machines. With the new data path, [50 machines](time-on-50-machines-through-faults.md) kept the 90% level, but not the last.
At 1,000 nodes, with a million small objects and analysis that computes: are the 90% and the last hand-off within twice the limit's in each of 12 bursts, also through a machine's silent failure?
How long does a rack's repair take, how many bytes does a stall move, and what stands in the way now? One assigner for 200 members and 600 names, the suspicions among 1,000 nodes and a rack of 40 exist only at this size.

## Answer

**The 90% is level, at 1.1 to 1.6 times the limit's, in every burst from the first, also through a machine's failure. The last is not:** a few producers fall up to 43 s behind, and catch up only when their machine recovers.
Plain TCP also falls behind on such machines, to over 18 s at 300 MB and 9 s at 230. A rack's repair still has a long tail, and a stall moved more bytes than in 0.3. No version was lost, and all 80,834 payloads matched their digests.

## Method

Commit 9c1f9fce, with `benchmarks/full_size`. 1,000 nodes in 25 racks, four on each of 250 virtual machines with 4 cores; `--ram 2500MB --disk 7GB`. 600 simulation, 200 analysis and 64 training ranks in Python,
bursts 5 s apart, 0.5 s of analysis per snapshot, and 1,008,000 retained 4 kB objects, which took 17 s to put. **Each row ran once**, in the order shown. Traffic crosses software tunnels on the same cores.

The limit is consecutive bursts over plain TCP, 5 s apart, in 1 MB pieces to whichever of eight consumers takes them. No consumer gets a whole object. At 300 MB its 90% exceeds 70% of the period, so the faults ran at 230 MB.
Ranks end 10 to 23 s after the last burst is due; "later" means not by then.

| Seconds from the due time; ranges are over the bursts | Half | 90% | 99% | Last |
| --- | ---: | ---: | ---: | ---: |
| **300 MB.** Limit, 8 bursts | 3.7 to 3.9 | 4.2 to 4.4 | 7.8 to 11.1 | 9.8 to 18.5; one later |
| Burst 1: acknowledged | 3.9 | 5.5 | 9.7 | 28.2 |
| Burst 1: delivered (0.3: 7.7, 18.2, 38.1, never) | 3.9 | 5.6 | 9.7 | 28.2 |
| Burst 1: reduced object at training | 4.9 | 7.4 | 10.9 | 29.9 |
| All 12 bursts: delivered (0.3, burst 5: 4.6, 25.2, never, never) | 3.9 to 4.2 | 4.9 to 6.9 | 9.7 to 30.3 | **28 to 40**; 13 of 7,200 later |
| One read of the 10 MB model | 1.5 to 1.9 | 1.8 to 2.3 | 2.4 to 3.7 | 2.7 to 4.5 |
| **230 MB.** Limit, 8 bursts | 2.8 to 3.1 | 3.3 to 3.7 | 3.8 to 5.4 | 4.4 to 8.6 |
| Bursts 1 to 7, no fault | 3.1 to 3.4 | 3.9 to 4.6 | 6.3 to 9.8 | **15 to 43** |
| Bursts 8 to 14: a machine with a shard's leader and a consumer is cut off 1 s into the first | 3.0 to 3.2 | 3.7 to 4.2 | 5.6 to 9.0 | **41**; 4 of 4,186 later |
| Limit, 6 bursts | 2.8 to 3.0 | 3.2 to 3.4 | 3.7 to 4.1 | 4.2 to 5.3 |
| Bursts 1 to 3, with 1.3 TB retained | 3.0 to 3.1 | 3.8 to 4.1 | 6.8 to 7.6 | 10 to 33 |
| Bursts 4 to 8: a rack of 40 is cut off in the first | 3.1 to 3.8 | 4.3 to 8.7 | 12 to 33 | 33 to 40, or later |
| Bursts 9 to 12 | 3.1 to 3.2 | 4.1 to 4.6 | 26, or later | later |

The failed machines' own puts are left out. The space delivered 34 to 37 GB/s at 300 MB. Nodes sent 1.16 bytes per snapshot byte, models and reduced objects included (0.3: 1.27), and 0.5% of the snapshots took a second transfer (0.3: 58% in burst 1).

| The first 5 s of burst 1, 300 MB | Mean over the machines |
| --- | --- |
| Computing | 6% of the cores in nodes, 2% in ranks |
| Sending | 35% in the kernel and tunnels. Links were active 95% of the time, at 160 MB/s |
| On disk | 1% of the time |
| Waiting | 50% idle, for bytes; 8% taken by other tenants, and 59% on the worst machine |

The median put spent 3.80 s on its replica, 0.04 s each on its reservation and its local copy, and 0.03 s on its commit.

## Why the last were last

| The slowest 1% at 300 MB: 71 hand-offs, 29.6 s on average | Evidence |
| --- | --- |
| Waiting for the previous put | 22.3 s. A rank puts one snapshot at a time, so a producer that needs 7.2 s for each never catches up. |
| A slower machine | The 71 came from 8 of 250 machines. Only 22 were from one that lost over 40% of its CPU time. |
| **A slow path** | Those machines sent 55 to 100 MB/s, some while they received 200 to 250. Their paths each carry about 4 MB per round trip of 70 to 100 ms, and [the trials of detours failed there](detours-of-late-transfers.md). |
| Not a cause | The consumers: 0.06 s passed between the put's end and its delivery, and one of the 71 took a second transfer. |

## The rack and the stall

| Run | Result |
| --- | --- |
| A rack of 40 is cut off | Dead after 5 s. The versions without a replica fell to 347 within 3 more seconds, to 36 after 18 s in all, and to none after **37 s** (0.3: 47; the aim is 15). The sources of the last were not traced; a slow machine needs 6 to 10 s for one snapshot at half of its rate. Up to 186 names moved per burst, and the 90% was 2.2 times its earlier value for one burst. No call on a healthy node failed. |
| Analysis stalls for 60 s, at 300 MB (2.15 TB) | No refusal, but the median acknowledgement went from 4.2 s to 6 and finally 14, and the 90% to 41. **91% of the deliveries took a second transfer** (0.3: 76%). After 65 s of draining, 69% had been delivered. The drain delivered 20 to 30 GB/s while the links carried 42. [The causes](stall-placement.md) were in the group's assignment. |
| The same after their fix, on 50 machines at 270 MB (389 GB) | 47% took a second transfer, about those that did not fit on the consumers' nodes. The median acknowledgement stayed at 2.8 to 3.5 s. 95% were consumed after 29 s of draining. |

## Wrong guesses

- **That the stolen CPU time explained the tail**, as [on 50 machines](time-on-50-machines-through-faults.md). On one set of 50, plain TCP to eight peers sent 160 to 250 MB/s from machines that had lost 57%, where Rostrum sent 100 to 130. On another, it sent only 100 to 120.
- **That a stall was solved,** because one machine showed 1.45 bytes per byte. Its figure did not carry over to 200 members.
