# Why the first burst took two transfers

At [full size](time-at-full-size-0.3.md), 349 of 600 consumers' nodes got no replica in the first burst and fetched the object after its
commit, against 41 in the fifth. On even, rate-limited links, only 3 to 18 of 24 replicas reached them.

## The trace

I logged every query for consumers, every target that a put added or lost, every commit and every later fetch, and classified
each second transfer. The runs are `rostrum bench repair --fault none --retained 0` with release 0.3's policy.

| Second transfers in the first burst | 24 puts of 2.5 MB, 12.5 MB/s links | 60 puts of 6 MB, 4 MB/s links |
| --- | --- | --- |
| The consumer's node became suspect | 3, 9, 9 | 39, 27 |
| The name moved between the shard's answer and the commit | 10, 7, 4 | 4, 27 |
| The consumer's fetch timed out | 1, 0, 0 | 0, 0 |
| The query for consumers timed out | 0 | 0 |
| *In the second burst:* a hedge of a slow or stalled target | 0 | 13, 12 |
| *In the second burst:* the consumer's fetch timed out | 0, 1, 0 | 1, 3 |

My first guess was the query's 50 ms timeout, and it explained none of them. The main cause is the failure detector:

1. A put probes its target, with a 40 ms timeout that was learned on the idle network.
2. The burst fills the consumer's inbound queue. The probes of the producer and of both witnesses need new connections, three round
   trips through that queue, and all miss the timeout.
3. Every put drops that target with its chunks and never tries it again, and the shards move the member's names. Some of the moves
   in the table are those.
4. The refutation suspends probing on every node for 20 s. **That is why later bursts looked healthy.**

The full-size run saw about 150 false suspicions, but I could not repeat it, so the shares of the causes there are unknown.

## Changes

| Change | Effect by itself |
| --- | --- |
| A receiver reports its progress every 20 ms, without a request. Its outbound link is idle, and the prober discards a verdict on a peer that has been heard from. | **Not enough**: false suspicions in all three traced runs. The reports need a connection of their own, whose handshake waited in the same queue. |
| The first report is sent before the first chunk is requested. | No hedge in four runs of 144 puts, and one in a run with 24 producers per consumer. |
| A suspect target keeps its chunks for 0.8 s, and its hedge pauses if it recovers. | A 150 ms pause of a consumer costs no chunk (`PutHedgingTest`). |
| A consumer's node repeats a fetch that timed out. | 15 or 16 such timeouts in 192 puts to one consumer, and no second transfer. |
| A name's first put waits 400 ms for the shard while the client writes, and uses a later answer too. | None here. It matters once the answer takes over 50 ms. |
| The query carries the object's id, so that the shard can keep its answer until the commit. | See [group assignment](group-assignment.md). |

A producer that starts after the queue has filled can still suspect the consumer falsely, because no report can reach it in time.
A longer first timeout would cost every real failure the same delay, so I made that case cheap instead.

## Result

`rostrum bench campaign` with 24 producers, 6 consumers, 33 nodes in 33 racks, 2.5 MB objects and 12.5 MB/s links, whose limit is 0.8 s. Other
work kept the machine's load average at 90 to 145 on 32 cores.

| First burst | Second transfers, of 24 | Last hand-off |
| --- | --- | --- |
| Before | 6, 18, 11, 12, 10 | 2.5, 3.8, 3.3, 3.4, 3.6 s |
| These changes alone (load average 35) | 4, 13, 7, 11, all of them moved names | 2.2, 2.3, 3.0, 2.3 s |
| With one assigner for the group | 0, 0, 0, 0, 0, 3, 5, 5, 10 | 0.91, 0.86, 0.86, 0.91, 0.83, 1.7, 1.7, 2.9, 2.4 s |

I traced two of the four worse runs. In each, one consumer's node was suspect for a moment, 70 ms into the burst. At that load a node may really
have been descheduled for the probe's 45 ms; I had no quiet machine to tell that from a late report. The next thing to try is to watch a
target only once its first report has arrived.

## The remaining false suspicions

They were no CPU starvation: they were as frequent at a load average of 20 as at 60. I logged every report of silence in the first two bursts of
`uneven_campaigns.py uneven-links`. All came 57 to 106 ms into the first burst, and **in every one the reporter had never had a message from the peer**.
It was either a node that waited for the peer as a shard's leader, or presumably a producer whose request was still in the peer's queue. Probes took up to 57 ms,
since a new connection crosses a queue of 20 to 40 ms twice. Watching a target only after its first report would have missed the former kind.

The leaders' case costs most. The shard's new leader starts an assigner without plans or rates, to which every member looks idle with a 500 MB/s link. It moved
objects that were still arriving, and at 80% load one run needed 13 bursts to catch up.

A node that receives replicas now sends a notice to two of its own neighbors, its listeners, with each round of progress reports. Those connections are open,
and its outbound link is idle. A watcher asks the listeners along with the witnesses. A failed node sends nothing, so its listeners answer when the witnesses do.

| Ten runs each; the first two rows alternated | Runs with a false suspicion | Second transfers in the first burst | Its last hand-off (the slowest link needs 1.6 s for an even share) |
| --- | --- | --- | --- |
| Before | 10 | 1 to 10, median 6 | 1.35 to 3.73 s, median 3.0 |
| Listeners, whose answer counts if it precedes the witnesses' | 5 | 0 to 8, median 2 | 1.34 to 3.53 s, median 1.8 |
| The watcher also waits for one listener, for up to two timeouts | 0 | 0 to 2, median 1 | 1.64 to 2.68 s, median 1.8 |

The second row failed mostly because the watcher was a consumer too: the handshake with the listener waited in the watcher's own queue. The price of the
third is 80 ms more for a failed node whose two listeners have both failed. A node whose link is filled by reads, and not by replicas, sends no notices.
