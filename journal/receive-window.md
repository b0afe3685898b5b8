# A receive window, relayed messages and several adapters

**Problem.** The fetcher was level in the simulator and not on real sockets. With no fault, `benchmarks/uneven_campaigns.py even` sent 1.06 to 1.15 bytes
per byte, and single bursts took twice their limit. Figures are from a shared 32-core AMD EPYC VM at load averages from 40 to 250, one run per cell
unless several are given. [The manual](../docs/transfers.md) has the rules.

## The cause

A trace of every batch showed that 37 of 400 transfers on even links waited over 0.3 s for a batch, while their reader's link stayed full. Four Reno
connections overflowed its queue of 256 KiB in every burst, and single ones then waited for a retransmission timeout. That looked like a slow path, so
detours started, and won by chance. The simulator shared a link evenly and lost nothing. It now loses packets while the windows exceed `queue_bytes`, and
`BurstsDoNotOverflowTheQueueOfTheirReader` fails without the window, at up to 1.39 bytes per byte.

| 400 transfers of the even campaign | Waits over 0.3 s | Relayed chunks |
| --- | --- | --- |
| Reno | 37 | 46 |
| BBR (`ROSTRUM_HOST_CONGESTION_CONTROL=1`) | 131 | 1,068 |
| A fixed window of 128 kB for the link | 1, 3 | 73, 61 |
| A window from the link's rate and each connection's minimum round trip | 12, 20, 9 | 278, 377, 294 |
| From the node's minimum round trip, and 300 ms before a lag counts (the host stalled in both runs) | 20, 24 | 87, 56 |

The fourth row was a wrong guess. A connection that opens behind the queue measures a *minimum* of 6 to 19 ms, and so got three times the share
of an older one. That row also had the new trial of a connection that lags on a full link, after only 100 ms, which made most of its detours.
An [earlier window](background-traffic.md) had failed for broadcasts, whose acknowledgements queue behind uploads. So this one grows while the link is not
full, and is off without a put or get.

| `benchmarks/fixed_pairs.py`, side by side | Without the window | With it |
| --- | --- | --- |
| `--size 2500000`: worst burst (limit 0.8 s), bytes per byte | 0.99 s, 1.157 | 0.89 s, 1.008 |
| The same with `--slowdowns 20 5` | 1.07 s, 1.475 | 0.95 s, 1.332 |
| A model beside snapshots: slowest read (limit 2.59 s), worst hand-off (limit 0.9 s) | 3.42 s, 1.12 s | 3.01 s, **1.34 s** |
| One consumer offered twice its link (`bench campaign`, 24 producers of 1 MB): goodput, bytes per byte | 97%, 1.04 | 98%, 1.003 |

## Where it costs

On 50 separate machines with 300 MB objects, the window cost a tenth to a quarter of a sender's rate (three runs against one): 292 against 323 MB/s on
machines that kept their CPU time, and 195 against 255 on those that lost 30% to 50% of it. Their tunnels reorder packets, which turns the window on, and a machine that is
descheduled for tens of milliseconds needs far more than 10 ms in flight. A receiver cannot tell reordering from loss, and a rate that the window limits confirms itself.
Links above 80 MB/s therefore have no window, and a share grows by 5% per 100 ms on a link that looks full. Neither change was measured on separate machines.
Not built: turning the window off when reordering persists under it, or taking the losses from the sender, which sees duplicate acknowledgements.

## A put across a cut path

The put waited 400 ms for its consumer's node and committed elsewhere, and the consumer then fetched. Now three messages may use a relayed connection.
With `--slowdowns inf`, bursts took 0.89 to 2.61 s before, and 0.82 to 0.84 s after a first one of 0.98 s. Relaying every message was rejected: a broadcast, a repair and
`IndirectFetcher` learn from a timeout that chunks will not pass either. The trigger is an unanswered SYN and not a slow handshake, which CPU load also causes.
The simulator has no connections, and does not model this.

## Several adapters

`benchmarks/several_adapters.py`, four links of 50 MB/s: 100 MB take 0.52 s against 2.03 s (3.89 times), and 10 MB 3.39 times less. When the adapter that carries the messages fails
silently, one put takes 1.0 to 1.1 s longer. At first each path sized its batches as if it were alone, and 10 MB took 0.070 s instead of under 0.057 in the simulator.

## Readers without free RAM

`benchmarks/fan_in_without_ram.py`: 64 readers of 25 MB, where one copy takes 2 s. Relays' fetches timed out in the holders' queues. Each failed segment then
cost a second round, in which two relays served all readers.

| | Slowest reader, s |
| --- | --- |
| Before | 10.2, 5.6, 6.0 |
| A relay reads from one holder at a time, and tries again | 9.0, 4.6, 5.3 |
| Only eight streams per client instead of four | 5.9, 5.7, 5.6 |
| Both | 4.4, 4.6, 4.0 |
| Both, at a load average of 400 to 530 | 5.2, 5.6, 4.6 |

Background priority for the relays' fetches was slower: the first two readers use the holders directly, and held the segments back for 3 s. The first
figures of all were wrong by up to 3 s, because the benchmark compared bytes while other readers waited for Python's lock.

## Loopback

A 300 MB hand-off has about 70 more wakeups of the data thread than in 0.3, and as many more of transfer threads: one of each per batch. The data thread's CPU time
grows from 4.8 to 8.3 ms per hand-off, and that of the transfer threads by 2% to 8%. Letting the transfer thread run the sleeping data loop (`PostOrRun`) removed half of the
wakeups and no measurable CPU time, and was not kept; nor were batches of 8 MiB. At these load averages, the hand-off's time varied more than the difference.
