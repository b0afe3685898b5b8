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

## A second series, on 64 and 320 machines

These runs followed the backoff in [group assignment](group-assignment.md), fetching from every holder, and a
larger share for overdue repair. We could not afford 1,000 machines again. 320 machines in 8 racks give a rack
of 40, and about as many bytes to repair per survivor as 1.2 TB does on 2,000. `docs/performance.md` of 66f9ddb has the
tables. The history checker found no violation in any of the five campaigns.

**Throughput.** "Until the last delivery" measures one pair, so we added the bytes delivered during the 40 s in
which puts are due. By the new measure Rostrum has 97% and 96% of raw TCP. By the old one it has 82% and 67%,
where the first series had 105% and 92%. On 320 machines the hand-off p50 stayed at 4.7 to 4.8 s in all eight
bursts (raw TCP: 4.1 to 4.3 s), while the worst grew from 14 to 55 s (raw TCP: 12 to 25 s). Two of the 192 raw TCP
senders failed, which lowers that reference by 1%.

**The drain.** After a 45 s stall on 64 machines, 2 of 468 deliveries changed members, and the backlog drained at
1.8 to 3.5 GB/s; raw TCP had delivered 2.1 GB/s of the 2.3 offered. We have no run of this size without the backoff,
so only the simulator isolates its gain. The worst put of a burst took 10.6 to 15.0 s from the stall on, against
10.9 s before it: 1.38 times, which misses 1.2.

**Readers of 2 GB, on 64 machines.** Three lone readers took 13.5, 24.8 and 24.8 s (43.6 s in the first series).
The last of 38 simultaneous readers took 24.0 s (30.1 s).

**A rack.** Every node first put 2 GB in 200 MB objects. All 640 and 3,200 read back identical afterwards.

| Seconds after the freeze | 6 | 13 | 20 | 24 | 28 | 33 | 38 | 47 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Under-protected versions, 64 machines | 174 | 110 | 61 | 29 | 10 | 7 | 3 to 5 | 0 |
| 320 machines, with three transfers per overdue source | 803 | 577 | about 150 | 56 | 17 | 4 | 0 | |

Both miss 30 s because of the last few objects. One object needs 11 s on half of a slow pair's rate, so we suspect
those pairs, but we did not trace the transfers. The hand-off p50 rose from 2.3 to at most 3.4 s.

The worst hand-offs, 57 s, went to analysis ranks whose own node was frozen. They keep running and download from
the holders, one object at a time and without prefetch, yet get a full share of the names. Among the other ranks
the worst was 21.5 s, on a curve that had been rising before the failure.

## Next

1. Hedge a repair transfer that is much slower than the others with a second target
   ([since built](repair-hedging.md)).
2. Give fewer names to a member without a local node, and move a name away from a slow pair. Only then will this
   network have a steady state against which to measure a silent failure.
3. Repeat the full-rate and rack runs on 1,000 machines.
