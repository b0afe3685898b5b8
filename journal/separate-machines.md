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
| 1,000 | 8.5 s, growing by 3.6 s a burst | did not finish | 11.8 GB/s | did not finish |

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
