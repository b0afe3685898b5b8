# Assigning a group's names without an assigner

[One assigner](group-assigner.md) has replaced this design. Commit 66f9ddb has its code.

## Problem

600 snapshot names go to 200 analysis ranks. A burst's worst hand-off is set by the member with the most
names, because its snapshots share one link. The names live on 4 to 32 shards, and the headline failure
takes a shard leader and a member at the same moment, so whatever assigns names is on the critical path.

## Options

1. **Hash names onto members.** Stateless, but uneven.
2. **One assigner per group**, on one shard's leader. It balances exactly. If its node fails, no name of the
   group can move, on any shard, until its successor is elected and has collected the state of every shard.
   It also needs a fenced protocol between shards. Not built.
3. **Each shard assigns its own names**, using the total load that members report in their polls. A name
   has exactly one authority, its own shard, so nothing needs fencing. The risk is that shards decide at
   the same time on stale loads.

Option 3 was built, to see whether it balances well enough to make option 2 unnecessary.

## Measurements

Simulated network, 4 shards, all names committed in the same instant (`GroupBalanceTest`), 20 seeds. The
figure is the name count of the busiest member, as a range over the seeds. The hashing row is a plain
balls-into-bins draw. The other variants were made by disabling one line each.

| Variant | 8 on 8: first burst | second | 600 on 200: first burst | second | Messages in that period |
| --- | --- | --- | --- | --- | --- |
| Ideal | 1 | 1 | 3 | 3 | |
| Hashing | 2 to 4 | the same | 7 to 11 | the same | |
| **As built** | 1 to 2 | **1** | 4 | **3** | 7,084 to 7,168 |
| No rebalancing | 1 to 2 | 1 to 2 | 4 | 4 | 7,160 to 7,172 |
| Shards break ties in the same order | 3 | 1 | 4 | 3 | 6,740 to 6,872 |
| Fixed instead of random rebalancing delay | 1 to 2 | 1 | 4 | 3 to 9 | 6,866 to 616,482 |

The feared oscillation is real: with a fixed delay, all shards move names to the same underloaded members,
then all move them away. A random delay of up to 100 ms removes it, since a load report takes under 1 ms.

Over 100 seeds, with 4 shards and for 600 names also with 16, the second burst was exactly even every time,
and no name moved when every leader changed. At most 1 of the 600 names went to its producer's rack (25
racks). With 8 names in 4 racks, one did in 26 of the 100 seeds: balance takes precedence, and there is no
exchange of two names that would correct it.

Real processes are less even than the simulation in a burst in which names are assigned. One run of
`bench campaign` with 600 simulation and 200 analysis ranks on 100 nodes, on 16 cores, gave:

| Burst | Names per member |
| --- | --- |
| The first | 2 to 5; 7 members had 5 |
| The one in which a rack with 20 members failed silently | up to 7; 3 members had 5, and 1 had 7 |
| The other six | exactly 3 |

The likely cause is that load reports are slower on saturated cores; that was not isolated. So the cost
against option 2 is a few extra names on a few members, in those two bursts. Option 3 stays.

## The random delay was not enough

On 1,000 separate machines, a 2.5 TB backlog drained at 6 GB/s over a network that carried 21. In the
history, 55 to 75% of the deliveries went to another member than the name's previous version. I first blamed
the rates, which are noisy when producers block. But the moves continued for 80 s after the last put, when no
rate could change. It was the oscillation again: on saturated links a small put took 300 to 400 ms, and a load
report that takes as long is slower than the 100 ms window. Each move discarded the old member's prefetches.

The simulator reproduces it with slow messages alone: 600 names, 200 members that need 5 s per version,
8 shards, 14 bursts, one-way delays of 1 to 600 ms, one seed.

| Window of the random delay | Handovers in 8,400 deliveries | Prefetches per delivery | Most versions on one member (even: 42) |
| --- | --- | --- | --- |
| 100 ms, with delays of 1 to 2 ms | 0 | 1.00 | 42 |
| 100 ms | 971 | 2.27 | 52 |
| Doubles after a round that moved a name, up to 25.6 s | 154 | 1.06 | 44 |
| **Quadruples** | 82 | 1.04 | 45 |
| The same with 32 shards | 235 | 1.07 | 46 |

With the fixed window and delays of up to 50 or 200 ms, the simulation did not finish within 100 s.
The window halves after a round without a move, and returns to 100 ms when a member joins or leaves, so a
failure is handled as quickly as before. I also considered pinning every name that has a backlog. That would
leave a member with too many names behind for ever, and give nothing to a member that joins to help.

## Decisions that follow

- **Load is a rate, not a size**, because a few names may be far busier. A decayed byte count was the first
  idea. It nearly doubles a name's weight with its second version, so a burst that has reached only some
  names would look like an imbalance. The moving average starts at size / 5 s instead, and one version of the
  same size raises it by at most a quarter.
- **A voluntary handover never pauses the name.** The first idea was to stop sending and wait for the old
  member's acknowledgements. That deadlocks a member that acknowledges every ten versions. The shard instead
  asks the node to release the name only if its client holds nothing unacknowledged, and asks again with each
  acknowledgement. A member that always holds an unacknowledged version of a name keeps that name.
- **Events queued on a node can be taken back; events in a client cannot.** So a member's batches start at
  one event and grow only while it consumes a batch within 5 ms. Otherwise the first member to start would
  take a whole backlog.
- **A new leader waits 80 ms for claims.** Without that, the first member to register would be sent
  everything that the others are processing. The wait adds to the failure hand-off of names whose leader and
  consumer failed together, and is the first thing to shorten if that figure needs it.

## A million names

A new subscription first visited a pattern's names in one step on the consensus loop: about 140 ms per shard, with
1,000,000 names on 4 shards. That scan now takes 1,024 names per step.

The registration that follows a leader change carries a position for every name, and was still one message. Its step was
longer than the election timeout of 400 ms, so it could cause the next leader change. `subscription_benchmark`, with a
million names on one shard, three alternating runs:

| Longest step | Without a group | A member that claims every name |
| --- | --- | --- |
| One message (`--names-per-page 1000000`) | 686, 593, 714 ms | 2.33, 1.98, 2.37 s |
| **Pages of 4,096 names** | 3.2, 1.7, 1.9 ms | 8.9, 7.2, 7.0 ms |

Applying one large message in steps would have left its decoding in one. Pages of 1,024 names took 1.2 to 2.2 ms, but each
page costs a round trip, which is slow on a saturated link. The pages can outlast the 80 ms claim period, after which the
names in the later pages would go to other members, so each full page restarts the period.

Removing a member is still one pass over the group's assignments. It took 0.67 to 0.96 s per million names, and takes 0.35
to 0.47 s now that it no longer queues a release of each name for a subscriber that is being destroyed. Only names that are
unacknowledged, or were published in the last two minutes, count. The next step would be to keep a removed member as a
tombstone, and move its names 1,024 at a time.
