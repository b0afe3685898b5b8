# Where the time goes on 50 machines, through faults

## Question

[The previous run](time-on-50-machines.md) had no fault and an empty space. Its last hand-offs fell behind on one slow machine, and half of the names moved in every burst.
Do the changes since then settle the assignments and shorten that tail? And with small objects retained and analysis that computes, do hand-offs stay within twice the limit, plus 1 s,
through a machine's silent failure and a slow link? One machine cannot answer this: its slow paths are the ones that we configure, and its nodes share their cores and disk.
50 machines are the fewest that showed the tail of [the full-size run](time-at-full-size-0.3.md).

## Answer

**The 90% is level and within twice the limit's in every burst, also through both faults. The last is not:** it reached 17 to 26 s, against a target of 9 to 13.
It no longer grows without bound, and the assignments settle. The last hand-offs are those of producers whose machine has lost about 60% of its CPU time. Such a machine sends 110 MB/s,
or 122 over plain TCP, and its producers need 120 or 180. The faults themselves disappear in that tail.

## Method

Commit db9bb780, with `benchmarks/full_size`. 200 nodes in 25 racks, four on each of 50 virtual machines with 4 cores; `--ram 2500MB --disk 5GB`. 120 simulation, 40 analysis and 13 training ranks,
300 MB snapshots in 12 bursts 5 s apart, 0.5 s of analysis per snapshot, and 201,600 retained 4 kB objects. The limit is one burst over plain TCP, in 1 MB pieces to whichever of eight consumers takes them,
before and after each run. **Each row ran once**, in the order shown, and the slow machines change within a minute. All 12,258 payloads of the first three runs matched their digests.
Ranks end 15 s after the last burst is due, so in each run with a fault, one snapshot that was acknowledged after that has no delivery.

| Seconds from the due time; ranges are over the bursts | Half | 90% | 99% | Last |
| --- | ---: | ---: | ---: | ---: |
| Limit | 2.3 | 2.7 | 4.4 | 4.5 |
| **No fault.** Burst 1: acknowledged | 2.9 | 4.7 | 7.7 | 7.7 |
| Burst 1: delivered | 3.0 | 4.9 | 7.7 | 7.7 |
| Burst 1: reduced object at training | 4.0 | 6.0 | 9.2 | 9.3 |
| All bursts: delivered | 2.7 to 3.2 | 4.0 to 5.5 | 5.5 to 9.8 | 5.9 to **17.5** |
| One read of the model | 0.5 to 1.0 | 1.1 to 1.9 | 1.6 to 4.0 | 1.6 to 4.1 |
| Limit | 2.5 | 3.3 | 4.4 | 4.5 |
| **A machine with a shard's leader and a consumer is cut off in burst 5** | 2.7 to 3.4 | 3.8 to 6.0 | | **up to 21.1** |
| The same without the producers of the five slowest machines | | | | 4.7 to 9.3 |
| Limit | 2.4 | 2.9 | 4.1 | 4.1 |
| **A consumer's machine falls to 31 MB/s in burst 5** | 2.8 to 3.2 | 4.0 to 5.7 | 10.3 to 21.5 | **10.5 to 26.4** |
| The same without the producers of the three slowest machines | | | | 4.6 to 12.9 |
| Limit | 2.5 | 3.6 | 6.0 | 6.3 |
| **No fault, a new and empty space, `ROSTRUM_QUEUE_MILLISECONDS=0`**, 10 bursts | 2.5 to 2.8 | 3.4 to 6.2 | 10.8 to 25.0 | **12.3 to 26.4** |
| Limit | 2.3 | 2.8 | 3.4 | 3.6 |
| Plain TCP with detours and reassignment, 10 bursts | 2.5 to 3.0 | 3.4 to 5.4 | 4.7 to 9.4 | 4.7 to 9.9 |

The puts of the faulty machine's own producers are left out. `status` showed the cut machine as suspect 1.5 s after the fault and as dead after 6 s, and protection was whole after 8 s.
It showed the slow machine as degraded after 3 to 6 s. It was sampled every 2.3 s.

| The first 4 s of burst 1, no fault | Mean over the machines |
| --- | --- |
| Computing | 7.5% of the cores in nodes, 2.6% in ranks |
| Sending | 29% in the kernel and tunnels. Links were active 97% of the time, at 198 MB/s |
| On disk | 3% of the time |
| Waiting | 46% idle, for bytes; 15% taken by other tenants, and 63% on the worst machine |

A put spent 2.75 s of its median 2.8 s on its replica, and 0.02 s on its commit.

## Why the last were last

The table has the MB/s that a machine sent in the seconds in which at least two of its producers had bytes to send.

| CPU time taken by other tenants in that second | Under 10% | 10 to 30% | 30 to 50% | 50 to 60% | Over 60% |
| --- | ---: | ---: | ---: | ---: | ---: |
| Rostrum, first three runs | 292 | 269 | 195 | 148 | 109 |
| Rostrum without the receive window | 323 | 298 | 255 | 177 | 111 |
| Plain TCP with detours | 297 | 255 | 212 | 177 | 122 |

| Cause | Evidence |
| --- | --- |
| A slower machine | In the last three runs, the latest producer's machine lost 58% to 64% of its CPU time over 40 s. Its backlog grew while that lasted, and drained afterwards, at 1 to 2 s a put. |
| Waiting for the previous put | No single put took over 13.4 s, but a rank puts one snapshot at a time. |
| The receive window | It seems to cost 10% to 25% of a sender's rate. The runs did not alternate. |
| A slow second transfer | The 17.5 s of the first run was a version whose put had completed on another node, and which its member then took 13.5 s to fetch. Its name's next four versions waited behind it. The cause is not traced. |
| Not a cause | Moves: 1 to 12 of 120 names per burst after the first two, against 54 to 88. Second transfers: under 1%. Relays carried 1.5% of the bytes, and hedges 0.4%. |

## What stands in the way

A producer's bytes must leave its machine, and at over 60% stolen CPU time plain TCP cannot carry them either. The limit's single bursts, 10 s apart from any other load, rarely meet such a machine, and build no backlog, so they
understate the last hand-off of a sustained run. **An attempt to measure the limit over ten consecutive bursts failed**, because its senders started before its receivers. Measure it that way at full size.
The plain TCP prototype's last stayed below 10 s, but it met only 18 such machine-seconds, against 46 in a mean run of the first three and 80 in the fourth.
