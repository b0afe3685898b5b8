# Detours of late transfers

## Question

[At full size](time-at-full-size-first-run.md), the last producers sent 55 to 100 MB/s while their machines received 200 to 250, some with under 20% of their CPU time stolen. Is that the machine's limit, or do their
transfers lose against the others? A slow path has two connections and a fast one eight, and a connection requests only 100 ms of its own rate. One machine has neither the tunnels nor their queues.
Alternate the connection count and the batch time on 50 machines, and sample the sockets.

## The cause

The sockets of the slowest machine had round trips of 60 to 130 ms, windows of 8 to 12 packets and 3% to 8% real losses, and megabytes unsent. Each pair of machines held about 70 packets, or 4 MB, however many connections
shared it: a queue per peer in the tunnel. Plain TCP to 14 peers had 300 to 400 packets in flight from the same machine. So the paths were slow, and detours should have won. Their trial requests two chunks one after the other,
which at that round trip cannot exceed 10 MB/s, and it had to beat a direct connection twice over.

## Options

200 nodes on 50 machines, 7 bursts 5 s apart, seconds until the put was acknowledged. Runs of a set alternated, 68 s apart. The slow machines change within that time, so *exposure* counts the seconds in which a machine with
two or more producers lost over half of its CPU time. "25+" means that a put had not ended with the run.

| First set of machines, 350 MB | Half | 90% | 99% | Last | Relayed | Exposure |
| --- | --- | --- | --- | --- | --- | --- |
| Limit, three runs | 2.5 to 2.6 | 2.8 to 3.2 | 3.4 to 7.5 | 4.0 to 9.3 | | 41 to 86 |
| Before, three runs | 2.8 to 2.9 | 4.2 to 4.3 | 8.1, 15.0, 15.3 | 14.2, 25+, 25+ | 4% to 5% | 80 to 118 |
| Always 8 connections | 2.7 | 3.8 | 12.0 | 14.9 | 6% | 93 |
| Batches of 300 ms | 2.6 | 3.6 | 10.6 | 25+ | 5% | 68 |
| Both | 2.9 | 4.1 | 9.1 | 13.1 | 6% | 77 |
| BBR, two runs | 2.6, 2.7 | 3.6, 3.8 | 6.5, 6.3 | 15.0, 9.9 | 4% | 32, 46 |
| BBR and 8 connections, two runs | 2.6, 2.9 | 3.6, 4.7 | 5.1, 20.5 | 6.7, 25+ | 4% | 25, 116 |
| Four detours at once below 50% of the share, with 2 s remaining; always kept | 3.4 | 4.4 | 5.9 | 7.9 | 24% | 88 |
| The same, kept if the rate rises by a fifth | 3.1 | 3.9 | 7.3 | 9.7 | 24% | 91 |
| The same with 8 connections | 3.4 | 4.8 | 8.5 | 10.0 | 22% | 146 |
| **Below 30%, with 3.5 s remaining** | 2.8 | 3.7 | 4.8 | 8.7 | 10% | 94 |
| The same with BBR and 8 connections | 2.9 | 3.9 | 5.9 | 6.4 | 12% | 62 |

A second set of machines had more slow ones, and they were slow on every path: plain TCP sent only 100 to 120 MB/s from them, against 160 to 250 in the first set. These runs judged the rate by the received bytes, with 2.4 s remaining.

| Second set | Half | 90% | 99% | Last | Relayed | Exposure |
| --- | --- | --- | --- | --- | --- | --- |
| **350 MB**, which overloads it. Limit, two runs | 3.2 | 3.9, 4.2 | 11.6, 21.2 | 14.8, 25+ | | 96, 137 |
| Before, three runs | 3.6 to 3.8 | 6.5 to 8.5 | 25+ | 31 to 39 | 2% to 3% | 77 to 127 |
| Late trials, three runs | 3.9 to 4.4 | 6.3 to 9.3 | 17, 24, 25+ | 25+ to 35 | 7% to 9% | 73 to 97 |
| **270 MB.** Limit | 2.4 | 2.9 | 4.4 | 5.0 | | 43 |
| Before, two runs | 2.9, 3.1 | 4.4, 4.8 | 23.8, 22.8 | 32, 25+ | 2% | 81, 167 |
| Late trials, two runs | 3.0, 3.4 | 4.4, 5.0 | 12.6, 21.0 | 25+ | 8%, 9% | 89, 133 |
| Before, two later runs | 3.1 | 5.3, 8.3 | 25+ | 26, 29 | 1%, 2% | 191, 210 |
| Late trials only while half of the peers are idle and a whole chunk is in flight, three runs | 2.9 to 3.7 | 5.0 to 7.5 | 21 to 25+ | 29 to 34 | 3% to 5% | 139 to 203 |

In the simulator, a source with 100 ms round trips and an eighth of its link on each path takes 5.5 s instead of 23.8.

## Decision

Late trials are on. Where paths are slow, they brought the last from over 25 s to about the limit's. Where whole machines are slow, they gain little, add 0.1 to 0.6 s to the median, and relay a twentieth more of the bytes;
two of the overloaded runs also had 45 and 125 second transfers of 830, against 9. `ROSTRUM_LATE_PERCENT=0` turns them off.
They need a round trip of 25 ms and five chunks per second. In that form they shortened the last hand-off in [three of three pairs of runs](cost-of-self-tests.md#answer) on a third set of machines.

## What failed

- **More connections, deeper requests and BBR**, the first three guesses. BBR looked like the answer after two runs, which had simply met few slow machines.
- **Comparing the paths' rate estimates** before and after. An ordinary trial had just lowered the direct path's estimate, so detours stayed on a link that was simply slow, and relayed 66% of its bytes.
- **Late trials on every slow link.** Their connections delayed a put's chunks, which misled its hedge: a slow producer sent its object twice, and a put to a slow consumer took 14 s instead of 1.5. Hence the condition on the round trip.
- **Waiting for idle peers,** to spare a saturated network. It also removed the gain.

## With real sockets on one machine

`benchmarks/late_producer.py`: three producers put 300 MB every 5 s to one consumer, on links of 240 MB/s. Each path from the first has a rate limit and a queue of 4 MB, and a TUN device delays the packets to it by 80 ms,
because the kernel had no netem. Single runs at a load average of 90 to 950 from other jobs. The two last rows had a raised scheduling priority, and the earlier ones had not, so the comparison favors them.

| Code | MB/s of a path | Seconds from the due time to the first producer's acknowledgement, by burst |
| --- | ---: | --- |
| No detours | 40 | 31.5, 36.1, 39.3, 42.3 |
| No late trials | 40 | 13.9, 22.4, 25.7, 28.6 |
| Late trials | 40 | 5.7, 5.1, 5.2, 4.8 |
| | 30 | 13.6, 14.3, 14.6, 13.3, 12.6; and 5.7, 5.0, 4.8 |
| | 50 | 9.0, 13.4, 20.2, 23.4, 22.3; and 5.1, 4.5, 4.9; and 9.1, 9.2, 7.2 |
| With the changes below | 30 | 5.4, 5.0, 4.7, 4.7, 4.8, 4.9 |
| | 50 | 8.1, 7.8, 5.8, 4.8, 4.5, 4.4 |

So the trigger fires and gains, but its detours did not last. The direct path gets only 1 to 5 MB/s here, because Reno with a long round trip loses against the other producers at the consumer's queue.

| A trace showed | Change |
| --- | --- |
| The next transfer compared each remembered detour with a direct connection every 25 ms, also during slow start and on a full link. It dropped all four within a second, and was late again 2 s afterwards. | They are compared at the end of a transfer, by their mean rates. Simulated, a transfer whose link is full for its first second takes 4.1 s instead of 4.7. |
| Four detours delivered 6 MB in their probation, which ended in slow start. Beside a direct path of 40 MB/s they would need 6.4. | The probation begins with the first chunk. |
| A trial that was refused for under five chunks per second tripled the pause each time. | That pause is 1 s. |
| By reading: relays were ranked by their connections, and a slow producer has two where a fast one has eight. | A survey tells its source that it is late, and that node is the last choice for 30 s. |

Keeping late detours for 30 s while the transfer beat its rate before the trial was also level. It was not kept, because nearly every transfer passes that test, so a false win would relay six more snapshots.

A late source still serves other readers. Simulated, a source at a quarter of the link's rate needs 4.0 s for its own object. A broadcast's reader of a twentieth of that size makes it 4.2 s, at its minimum share.
A second transfer of the same size from this holder and a fast one makes it 4.5 s. At full size that is 3% of a snapshot for the model, and 0.5% of the snapshots, so neither changed. If late nodes refused a broadcast, a saturated network would send all readers to its two holders.

## What stands in the way

A consumer that has only received over slow paths knows no higher rate, so nothing is late: one producer alone took 9.3, 13.1 and 17.2 s at 40 MB/s.
A machine that plain TCP cannot make send its producers' rate falls behind, whatever the path. Only moving its ranks would help.
