# One capacity rule instead of reservations

## Problem

Puts could take the capacity that repair would need. Reservations, two evictors and four restoration modes tried to win it back, and each
had to guess which node or version a request stood for. Three full nodes could not restore their protection after one failed. With lineage, a
rack's failure and a restart of the stage lost 9% of the versions.

## The limit of puts

The rule was modelled on nodes that are only counters (`capacity_model_test.cc`), with random and first-fit placement and no moves.

| Option | Share of *C* with 3, 4, 10, 50 racks | Result |
| --- | --- | --- |
| Leave the share of the *f* largest domains free | 67, 75, 90, 98% | Enough in sum, but not for every placement. If racks A and B of four hold the same versions and A fails, C and D have room for two thirds of them. Racks of 2, 2 and 1 break it in any placement. |
| Let the domains that lack a version take all that the failed ones held: (*m* − 2*f*) / (*m* − *f*) | 50, 67, 89, 98% | Any order of repairs succeeds. Needlessly low with 2*f* + 1 domains, where the placement after a failure is forced. |
| Let one domain hold every version: (*f* + 1) / *m* | 67, 50, 20, 4% | Exact with 2*f* + 1 domains. |
| **The larger of the last two**, times 15/16 | 63, 63, 83, 92% | 600 random spaces with unequal racks and *f* up to 3 are repaired completely. |

One share for all nodes fails with unequal racks: 100, 1 and 1 nodes would get 2%. Counting no domain as larger than the (2*f* + 1)-th
gives the small racks the full share. The sixteenth is for the next stage after the repair, and for the granularity of objects.

The limit is the lesser of those for the live nodes and for all members. With the live nodes alone, a failure in three racks raised it,
and waiting producers would have raced the repair for its capacity.

## Draining after a repair

Repair raises a full node far above the limit, so a fixed threshold for outputs blocks them. Three ways to count them apart:

- **By the size of the stream.** It fails for 64 equal streams, which are all small.
- **By a flag on each copy.** Consumed inputs then never pay for accumulating outputs, and a restart loses the flags.
- **By what repair has added**: one counter for each resource, which small streams and lagging names ignore. A restart counted
  like a repair, so it [renewed the reserve](#restarts-renewed-the-reserve).
- **By what puts have taken** (chosen): the complement of that counter, which a restart can keep.

The dynamic thresholds below the limit stay. Their sum over peers now also applies to lagging names, whose 64 streams otherwise take everything.

The model of the three-stage campaign (7 MB) exceeds the reserve (4.4 MB). A put that replaces a version does not grow the space, but may land on other
nodes. A tolerance of one version deadlocks once the two holders are above their limits, so it is two.

## Lineage

| Option | Result |
| --- | --- |
| A fixed cap on a node's unreplicated bytes, inside extra headroom | Costs every space capacity, also without lineage. It does not bound the total: conversions go above other nodes' limits, and free the cap again. |
| The holder counts the missing replicas against its own limit | Lineage costs what replicas cost, as before. Alone it has the same leak: an empty node that has returned takes outputs although every other is full. |
| **That, a stateless probe of *f* other domains, and a release only if the target was within its limit** | Chosen. A lost notice or a full target only counts too much, until the version retires. |

## Result

`FullSpaceTest` passes its first 160 seeds, and the mutations that remove the limit or the count of missing replicas. Seven expected failures pass.
One stream fills 56% of *C* with three racks and 82% with fifty, against 89% of both tiers before.

A wrong guess was that repair's wait for spill belonged to the restoration modes. Without it, each small replica gets a file, which takes up to eight times its size.

Random placement strands capacity in unequal racks: racks of 2, 2 and 1 took 87% of their usable capacity, because the single node's last part has no partner.

## Two additions

**Rebalancing.** After a failure and a replacement, the survivors are above their limits and the new domain is empty. A put needs two domains, so three
racks refused puts at 75% of their usable capacity until versions retired. Full nodes now move replicas to nodes below three quarters of their limits, and the same space
takes over 90%. That also fills stranded capacity.

**Late ranks.** With `keep_steps` alone, late ranks got half of the last ninth, and six of them deadlocked a small space in about half of the runs. Nothing else can
drain such a stream, and their puts are bounded, so they may use everything that is still repairable.

Counting no domain as larger than the (2*f* + 1)-th costs capacity if a few are far larger than many others: two nodes of 256 MB beside five of 14 MB take 82 MB of
replicas before the sixteenth, where a common share would give 125 MB. The simpler formula stays.

## Unequal survivors

The limit for the live nodes took the (2*f* + 1)-th largest *live* domain as its unit. In a simulated space of three racks, each with one large node and
some of 256 KiB, the failure of one large node left every node a limit of 163 kB, and a put failed within the tolerance. The failure of the whole rack changed nothing.
Three racks of two equal nodes lost half of their limit with one node.

| Option | Result |
| --- | --- |
| Count a partly failed domain as absent | Three large domains and a small one still collapse when a large one fails. |
| Use the members' limit alone | Nothing shrinks. But nodes that were replaced and never removed inflate *m*: three live domains of 13 would fill 11/12 instead of 2/3. |
| **Take the unit from the members, and *m* from the live nodes** | Chosen. A failure only moves *s* along its curve, whose minimum is 0.59 for *f* = 1. Equal survivors keep the capacity for the next repair. Unequal ones regain it when the absent node returns or is removed. |

Two large nodes and a small one hold no more than the small one can, and that is inherent: it needs a replica of every version after either large one fails.
A drain could create such a space, and [is now refused](bugs/drain-of-the-only-large-node.md).

## Restarts renewed the reserve

A restarted node could not tell whether puts, repair or an earlier release had filled it, so each resume of a full space admitted up to a ninth more.

| Option | Verdict |
| --- | --- |
| Stop puts at the repairable limit if the node started below it | A node that repair or an earlier release left just below that limit has no reserve, and never drains. Any rule without stored state has this gap or the creep, because each state that must drain admits a put, and the result must drain too. |
| Bound the sum of the small streams instead | A stream per job still creeps, as the harmonic series, and a name per task is not covered. |
| A flag on each version that took the reserve | It survives repair, but consumed inputs never pay for accumulating outputs. |
| Store what repair has added, at a clean shutdown | A killed node loses its replicas in RAM, and their repair counts as added. So do the surplus replicas of a rolling restart. |
| **Store the level that puts have reached** | Chosen. Only a put raises it and only a retirement lowers it, so it does not matter how replicas leave or return. The shard's drop says whether the version has retired. |

The level is relative to the highest limit that it has seen, so a lower limit leaves the same remainder, and a flapping one renews nothing. It is stored only
above three quarters of the limit, so other spaces write nothing. `ReserveTest` covers resumes, kills and rolling restarts.

The dynamic thresholds stay. A fixed pool of an eighth, which each stream may half fill, needs the same stored level, and two more rules for runs and for objects that are large for their node.

That was not enough for rolling kills, which still took a space of three nodes to 103% of its limits in six rounds. Repair left one node far above its limit and two at
three quarters, where rebalancing stopped, and puts then filled those two. A node above its limit now fills the others up to theirs.

Nodes that return empty before that has finished need [a floor under their usage](joined-nodes-in-a-full-space.md).

## Shared filesystems

Each node counted the whole free space, so three nodes on one filesystem took three times their share. The map now has each node's filesystem, and a node counts its own
files and its part of the free space. Those sum to the filesystem at any time, without a message.
