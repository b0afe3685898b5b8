# Where the time goes at full size

## Question

The [first run of this data path](time-at-full-size-first-run.md) kept the 90% level, but not the last, and its stall moved too many bytes. Since then, late transfers take detours, a stall's placement is fixed, and self-tests are rarer.
On the finished code, and in an aged space: how far are the 90% and the last from the limit over 12 bursts, and through a dead machine, a slow link, a dead rack and a stall? The tail comes from a few of 250 machines, and a rack of 40 exists only at this size.

## Answer

**The 90% is level, and within twice the limit's at 300 MB and after every fault; a few first bursts at 230 MB reached 2.1 times. Every snapshot was delivered. The last is not within twice the limit's:** it reached 42 s at 300 MB, against 12.
Most of that tail comes from producers on slow machines. Some comes from single transfers that stall on a healthy one, which is not traced. No version was lost, no call on a healthy node failed, and all 112,541 payloads matched their digests.

## Method

Commit b00ab288, with `benchmarks/full_size`. 1,000 nodes in 25 racks, four on each of 250 virtual machines with 4 cores; `--ram 2500MB --disk 7GB`. 600 simulation, 200 analysis and 64 training ranks in Python,
bursts 5 s apart, and 0.5 s of analysis per snapshot. **Each row ran once**, in the order shown. Traffic crosses software tunnels on the same cores, and other tenants took 12% of the CPU time, and up to 65% of one machine's.

The space was aged first: 1,008,000 retained 4 kB objects between 504,000 that were then retired, 900 GB of retained snapshots, and eight nodes of one rack replaced with empty disks. The 900 GB were deleted before the stall.

The limit is the same bursts over plain TCP, in 1 MB pieces to whichever of eight consumers takes them. No consumer gets a whole object. At 300 MB its 90% exceeds 70% of the period, so the faults ran at 230 MB.
A faulty machine's own puts are left out. [Release 0.3](time-at-full-size-0.3.md) ran on other machines of the same kind, with the same limit at 90%.

| Seconds from the due time; ranges are over the bursts | Half | 90% | 99% | Last |
| --- | ---: | ---: | ---: | ---: |
| **300 MB.** Limit, 12 bursts | 3.3 to 4.0 | 3.8 to 4.9 | 4.5 to 9.8 | 7.8 to 11.7 |
| Burst 1: acknowledged | 3.8 | 5.9 | 8.2 | 18.7 |
| Burst 1: delivered (0.3: 7.7, 18.2, 38.1, never) | 3.8 | 6.0 | 9.6 | 20.3 |
| Burst 1: reduced object at training | 4.7 | 7.6 | 11.4 | 21.5 |
| All 12 bursts: delivered (0.3, burst 5: 4.6, 25.2, never, never) | 3.8 to 4.3 | 5.2 to 7.3 | 9.6 to 20.0 | **18 to 42** |
| One read of the 10 MB model | 1.6 to 2.0 | 2.0 to 3.4 | 2.8 to 5.9 | 3.1 to 8.8 |
| **230 MB.** Limit, 12 bursts | 2.6 to 2.9 | 3.0 to 3.8 | 3.5 to 5.4 | 3.9 to 9.3 |
| No fault, 12 bursts | 2.9 to 3.3 | 3.8 to 4.6 | 4.7 to 7.9 | **32, falling to 4.8** |
| Limit, 6 bursts | 2.6 to 2.7 | 3.0 to 3.3 | 3.7 to 4.1 | 4.5 to 7.1 |
| Bursts 1 to 3 | 3.2 to 3.5 | 4.7 to 6.5 | 9.6 to 10.3 | 13 to 14 |
| Bursts 4 to 12: a machine with a shard's leader and a consumer is cut off in the first | 2.9 to 3.4 | 3.7 to 4.4 | 7.7 to 13.0 | **11 to 18** |
| Bursts 1 to 3 | 3.7 to 3.9 | 6.6 to 6.9 | 11.0 to 13.5 | 15 to 18 |
| Bursts 4 to 8: a consumer's machine has 20 MB/s from the first | 3.0 to 3.4 | 3.8 to 5.6 | 8.2 to 11.9 | **12 to 19** |
| Bursts 1 to 4 | 2.8 to 3.0 | 3.7 to 4.8 | 7.0 to 9.0 | 14 to 30 |
| Bursts 5 to 10: a rack of 40 is cut off in the first | 3.0 to 3.7 | 4.0 to 5.4 | 7.5 to 14.3 | **17 to 31** |
| Limit, 6 bursts | 2.7 to 3.0 | 3.1 to 3.9 | 3.8 to 5.8 | 4.8 to 7.8 |

The last was as late before each fault as after it. The slowest 90% came before a fault, in the first bursts of the run with the slow link, which began 9 s after the cut-off machine had returned.

At 300 MB the space delivered 34 to 38 GB/s, and 1% of the snapshots took a second transfer. The interfaces carried 1.32 bytes per snapshot byte (0.3: 1.27), of which 0.17 were relayed, and 0.05 models and reduced objects.

| The first 5 s of burst 1, 300 MB | Mean over the machines |
| --- | --- |
| Computing | 8% of the cores in nodes, 2% in ranks |
| Sending | 32% in the kernel and tunnels. Links were active 96% of the time, at 177 MB/s |
| On disk | 12% of the time, spilling the retained snapshots at 232 MB/s |
| Waiting | 46% idle, for bytes; 12% taken by other tenants |

The median put spent 3.75 s on its replica, 0.06 s on its reservation, and 0.03 s each on its local copy and its commit.

## Why the last were last

| The slowest 1% at 300 MB: 72 hand-offs, 23.2 s on average | Evidence |
| --- | --- |
| Waiting for the previous put | 17.2 s. A rank puts one snapshot at a time, and regains only 1 to 3 s per burst. |
| A slower machine | The 72 came from 9 of 250 machines. The two worst had three producers each, which need 180 MB/s. For 35 s they lost 35% to 60% of their CPU time, and sent 80 to 170. |
| An unequal share of it | On the worst, one producer's puts took 26 and 15 s, and those of the other two 4 to 9. |
| Not a cause | The consumers: 0.15 s passed between the put's end and its delivery, and 4 of the 72 took a second transfer. |

**One transfer stalled.** At 230 MB without a fault, the last of bursts 1 to 8 was one producer, on a machine that had lost no CPU time. Its first put took 31.6 s, and its others 0.9 to 3.2. The machines' byte counts suggest that its consumer
had nearly the whole object after 5 s, and that a hedge sent it all to another node from 30 s on, which is half of the put's timeout. The consumer had it 0.4 s after the commit. No log says why its last chunks did not arrive.
From the code, a connection without progress lasts 10 s, a chunk is duplicated only on another path, and rejected trials exhaust a node's budget for hedges. Without this producer, that run's last is 10.4 s. It was one put in 7,200.

## Faults and the three scale failures

| Run | Result |
| --- | --- |
| A machine is cut off | Protection was whole after 16 s. |
| A machine's link is cut to a tenth | `status` named one of its nodes after 5 s, the consumer's after 10 s, and all four after 26 s. They were used again 14 s after the link's repair. |
| A rack of 40 is cut off | 307 versions lacked a replica after 9 s, 27 after 19 s, and none after **33 s** (0.3: 47; the aim is 15). The median hand-off rose by 1.23 times, and the 90% by 1.38. In the simulator, [the last have one source, whose link its own producers fill](repair-tail.md). |
| Analysis stalls for 60 s, at 300 MB (2.16 TB) | No refusal. The median acknowledgement went from 3.9 s to 10.8, and the 90% to 29. 51% of the deliveries took a second transfer (0.3: 76%), but the interfaces still carried **2.23 bytes per byte** (0.3: 2.2; the aim is about 1.66), of which 0.29 were relayed and 0.07 hedged. The drain delivered 34 to 44 GB/s while the links carried 52. 95% were consumed after 40 s, and all after 64. |
| 300 readers of 2 GB | Half 13.9 s, 90% 19.7, last 37.6 (0.3: 11.4, 19.7, 33.2). The put's one transfer took 11.2 s. [The last readers' own machines are the limit](limits-beyond-full-size.md#limits). A first attempt read nothing, because the script had ended the put before its commit. |

## What stands in the way

- A machine that cannot send its producers' rate falls behind on any path. Plain TCP reached 12 s in the minute before, and over 18 s in the first run. Only moving ranks would help.
- Detours take 12% to 19% of the payload, and a saturated network pays for them with its whole margin.
- The stalled transfer needs a trace of each connection at this size.

## Wrong guesses

- **That only slow machines make the tail**, as every run on 50 machines had suggested.
- **That fewer second transfers would cut a stall's bytes.** Relays and hedges took what they saved.
