# The campaign on separate machines

Loopback has no round-trip time, no slow pair and no broken link, so we ran the campaign on 16, 64,
300 and 1,000 virtual machines. Analysis nodes had 2 cores and all others 1 core and 4 GiB. Their traffic
went through software tunnels on those same cores, with a 2 ms round trip. Each run was made once.

## The limit

`benchmarks/tcp_bursts.py` sends the same bursts over plain TCP: three senders of 300 MB into each
receiver, every 5 s. That needs 180 MB/s per receiver. The typical receiver took 170 to 230 MB/s, and a
few pairs in every cluster managed only about 35 MB/s. Receivers with 3 or 4 cores were no better. So
the network could not carry the full rate, and the slowest pair decides when a run ends.

| Machines | Raw TCP, burst p50 | Rostrum, hand-off p50 | Raw TCP, until the last byte | Rostrum, until the last delivery |
| --- | --- | --- | --- | --- |
| 64 | 4.3 to 4.9 s | 5.7 to 6.9 s | 1.47 GB/s | 1.54 GB/s (105%) |
| 300 | 3.8 to 4.0 s | 4.7 to 5.2 s | 6.05 GB/s | 5.56 GB/s (92%) |
| 1,000 | 8.5 s, growing by 3.6 s a burst | 9.5 s (first burst of the stall run) | 11.8 GB/s | not measured |

The two programs pair the machines differently, so the last two columns mostly compare their slowest
pairs. Per simulation rank, 300 machines gave 78% of the throughput of 64; raw TCP gave 89%.

## A silent failure

We ran it with 150 MB snapshots, which the network sustains. The frozen node hosted a consumer and led
a shard. A new leader served within 0.41 s both times.

| Machines | Worst hand-off in the bursts before | In the failure's burst |
| --- | --- | --- |
| 64 | 4.6 to 6.8 s | 13.1 s |
| 300, after the change below | 6.9 to 11.0 s | 8.7 s |

The 13.1 s were two transfers in a row. The put hedged to a standby node after 100 ms, and the name's new
consumer could fetch only after the commit. A put now keeps asking for the consumer while less than
half of a standby replica has arrived, and restarts towards it (`PutCopies::FollowConsumers`). The
two rows are different machines, so they do not isolate that change's gain. A simulated test shows
that the second transfer is gone.

## Other results

| Run | Result |
| --- | --- |
| Power loss of one node, then of all 64 twice, under load | All 7,866 `durability="disk"` versions read back identical. All 3,759 memory versions were reported lost. No version number was reused. |
| A 90 s stall of analysis at full rate on 64 machines, and a rack of 4 frozen 61 s into it | No refused put and no loss. The worst put of a burst took 8 to 17 s in the first 60 s, against 10 to 14 s before, and up to 35 s after the rack failed. Protection took 95 s to return, because repair gets a tenth of a saturated link. |
| One 2 GB object on 64 machines | One reader 43.6 s; the last of 38 readers 30.1 s. |
| One 2 GB object on 300 machines | One reader 33.2 s. 125 of 170 readers had finished within 32.4 s when our script deleted the object. |

The single reader reached only 46 to 60 MB/s, and we did not find out why. The history checker found no
violation in the five campaign runs on 64 and 300 machines that we gave it.

## Partly reachable nodes

On 300 machines, a shard leader's tunnels to many peers stopped answering. Its observers and followers
still reached it, so nobody suspected it, and the rack failure run never started. We added forwarding:
a node that gets no answer from a responsive leader sends the request through a follower
(`RequestForwarder`).

## 1,000 machines

600 simulation, 200 analysis and 64 training ranks, 25 racks, 2.7 GB arenas. The network was about half
as fast as at 300: a typical raw TCP burst took 8.6 s, which is 21 GB/s against the 36 GB/s offered.
At one point about 50 machines had tunnels that did not answer.

| Run | Target | Result |
| --- | --- | --- |
| Full rate | 85% of raw TCP | **Not measured over a sustained run.** In one burst, hand-off p50 was 9.5 s against 8.5 s for raw TCP. |
| Silent failure, 150 MB snapshots | Steady worst + 1 s + resend | All 6,000 snapshots delivered. The worst hand-off grew by 1 to 4 s with most bursts, because some pairs were too slow even for this rate: 54.6 s before the failure, 56.3 s in its burst, 70.4 s in the last. **There was no steady state to compare with.** |
| 300 readers of 2 GB | 1.5x one reader | The last took 37.1 s and the median 26.8 s. One reader alone took 66.2 s, so that reference is a slow pair. The fastest of the 300 took 19.8 s. |
| 60 s stall at full rate | No backpressure, put p99 within 1.2x | All 8,400 snapshots (2.5 TB) acknowledged and delivered, none refused. Disk use peaked at 2.2 TB. Put p99 was 23.3 s against 21.9 s before the stall (1.06x), both set by the network. |
| A rack of 40 | Protection back in 30 s | **Not run.** |

The history checker found no violation in the 142,848 records of the silent failure and the stall. No
node other than the frozen one was declared dead during them.

Two of our own mistakes cost the missing rows:

- Every benchmark host asked for the whole space's status at start-up, so 864 nodes each connected to all
  1,000. Fifteen of those requests timed out and the full-rate run never started. A host that runs one
  rank no longer asks.
- The backlog took six minutes to drain. Our 100 s progress timeout ended the coordinator and one
  waiting training rank, which left 126 reduced objects unread and put the hosts out of step for the
  rack failure.

The drain ran at about 6 GB/s, far below the network's 21. Over half of the names changed members between
consecutive versions while it lasted, which discards prefetched copies. That is the first suspect.

## Next

1. Stop rebalancing a group by rate while it has a backlog, and measure the drain on 64 machines.
2. Have a lone reader fetch from every holder, and move a name away from a slow pair.
3. Give repair more than a tenth of a saturated link once it is overdue.
4. Repeat the full-rate and rack runs with a barrier between runs that every host must reach.
