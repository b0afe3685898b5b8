# One hedge rule for puts

A put had four hedges: for a late reply, for a target below 100 MB/s, for a changed consumer and for a hung local disk. Four
coroutines shared their flags. The second fired in every healthy queue, and each discarded the loser's chunks. One consumer that was
offered twice its link received 64% of it, and the network carried 1.9 to 2.5 bytes per byte.

## The rule

`PlanTargets` adds a target whenever the active ones cover too few domains. A target stops being active when another would finish
twice as soon. A hung local disk removes the local copy from the count, and a new consumer is a target that makes another redundant.

The hard part is telling three waits apart that look the same to one transfer: a slow target, a queue at a healthy target, and the
producer's own link.

| Option | Result |
| --- | --- |
| The transfer's own expected finish time | Fires in every queue: with 4 producers per consumer, an idle node is always 4 times faster. |
| A fixed rate, as in release 0.3 | Wrong on every network but one. On 4 MB/s links it hedged a fifth of the puts. |
| The receiver's rate over all its transfers, against a reference | Tells a queue from a slow link. **Chosen.** |
| The reference is the best rate seen | Misses a consumer that was always slow, which is then its own reference. |
| A full hedge as the test, cancelled after an interval | 100 ms of a hedge is half of a 0.2 s object. |
| A trial of 1/64 of the object, which the receiver ends by itself | Its cost does not depend on the rate. **Chosen**, to confirm the reference and before each hedge of a slow target. |

Details that the tests forced:

- **Rates are bounds.** Progress counts whole chunks, and 24 transfers that share a link complete theirs together, after half a
  second of apparent silence. `TransferMeter` adds one chunk per transfer before it calls a link slow, and subtracts it before it raises
  the reference. An exponential average would need a time constant for each link rate.
- **A full link is a third of the reference**, not half: a token bucket lets one 256 KiB chunk pass at twice the link's rate (23
  against 12.5 MB/s).
- **Confirming the reference whenever a wait exceeded a second** cost 8 to 9% of a first burst of 16 producers to one consumer. A
  trial now needs the object alone to take 0.4 s on those links, and that burst has none.
- **A budget of three trials and 1/32** cost 5.1 to 5.3% when every link became 8 times slower. Two and 1/64 cost 2.0%, and nothing
  in the next burst.
- **The receiver times the trial.** The coordinator did at first. Under CPU load, the notice of a finished trial overtook the reply with
  the reservation and was ignored, so the trial seemed to take the next poll's 100 ms. Its rejection then lowered the reference until the
  slow link looked full, in 2 of 12 runs on one core. A trial of under 200 ms now at most halves the reference.
- **A replica that follows its source** is not measured until the source is complete. Otherwise the third replica behind a queued
  consumer looks slow.

## Keeping chunks

A consumer's node that loses the race turns its partial copy into a cache copy, and the next read continues it from the holders. I
did not let it continue by itself: the version may go to another member, and the slow link is the scarce resource. A hedge whose
target recovers is paused and not cancelled, so a flapping node costs each byte once. Only a rejected trial discards chunks, because
it would otherwise reserve the whole object.

## Simulated results

`PutHedgingTest`: 4 MiB objects on 16 MiB/s links, so one transfer takes 0.25 s.

| Case | Slowest put | Slowest delivery (limit) | Bytes per byte |
| --- | --- | --- | --- |
| 16 producers, one consumer | 4.00 s | 4.00 s (4.0) | 1.00 |
| The same, with a 3 s timeout | 2.25 s | 4.12 s (4.0) | 2.03 |
| One producer, 12 consumers | 3.00 s | 3.00 s (3.0) | 1.00 |
| Every link full, and then 8 times slower | 6.25 s | 6.25 s (6.0) | 1.02 |
| 4 producers; the consumer's link is 10 times slower | 0.70 s | 10.2 s (10.0) | 2.08 |
| It becomes 20 times slower in mid-transfer | 1.85 s | 10.9 s (10.5) | 2.09 |
| The consumer's link was always 16 times slower | 0.47 s | 4.25 s (4.0) | 2.06 |
| The consumer's node dies silently after 0.125 s | 0.43 s | | 1.50 |

A hedge frees the producer, but delivery stays bound by the slow link until the group moves the name.

## On rate-limited links

One run each of `rostrum bench campaign`, on a loaded machine.

| Case | Before | This rule alone |
| --- | --- | --- |
| 24 producers offer one consumer twice its 12 MB/s: goodput | About 67% | About 92% |
| The same: network bytes per byte, and second transfers in 192 puts | 2.49, 153 | 1.08, 0 |

A later run with several paths per transfer had no hedge either, but 1.68 bytes per byte and about 83%. With a consumer's link 10 times slower,
the slowest put took 1.2 s, against 3.6 s before and a limit of 0.8 s.

## Standby replicas on consumers' links

A trace of every put in `uneven_campaigns.py` showed where the bytes beyond the payload come from. With no fault, 0 or 1 of 384 puts had a hedge. A run in which no member shared its
producer's rack carried 1.02 bytes per byte, and each name that did added 0.04, for its standby replica.

Those standbys were chosen by free RAM alone, so a fifth of them went to a consumer's node, whose link was 80% busy while two dozen others were idle. Such a put took 0.97 s instead of 0.22 s,
and delayed the four deliveries beside it. A load report cannot prevent that: it comes with a reply, so a producer has none for most peers. The receiver now declines, for one round trip.
It stays busy for eight times the duration of its deliveries, because a burst's standby requests can arrive before its deliveries do.

## What remains

A slow upload [restarts only near its beginning](bugs/slow-replica-target.md). A node's reference rate
is its own, so a consumer that is slow for small objects from the start is taken for a queue.
