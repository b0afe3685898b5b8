# Admission that lets a full space drain

## Problem

Analysis puts its output before it acknowledges its input. If snapshots take all the capacity, no
stage can continue. A consumer that needs one step from every rank deadlocks in the same way when
the fast ranks fill the space.

## Steps

1. **A fixed reserve** does not say who may use it, and a chain of stages needs one for each.
2. **Dynamic thresholds**: a stream that holds S bytes on a node leaves S/8 free. That needs no
   setting and serves a chain. It fails on a node that holds a few dozen objects, because S/8 is
   split between RAM and disk, and may fit an object in neither. So the stream also leaves three
   objects of its size.
3. Those three objects would block a small stream, such as a model with `keep_last=1`, that has to
   put before its old version retires. Capping the term at S/3 makes it vanish for such a stream.
4. **Lagging names.** The first idea was local: a name with no copy on this node lags. In a large
   space that is true of nearly every name. The shard knows whether a group has acknowledged all
   of a name's versions, so the coordinator asks it, but only after a node has refused a put.
5. Lagging names first had to leave a quarter of the reserve. But if each object has a new name,
   all of them lag, and a quarter is less than one object. They now leave two.
   `test_full_pipeline_drains_once_training_resumes` runs with both kinds of name.

The cost is that one stream fills 75% to 89% of the capacity. No reserve helps if one step of all the
lagging ranks is larger than it.

The promise check found that repair could stall for good after a node of a full space returned with an
empty disk. The reserve depended on the order of arrival: small streams had filled what the large one
left, and were now repaired first, so the large one's reserve was never free. Letting repair ignore
the reserve would deadlock a pipeline whose space has lost a node. Repair now subtracts what the
smaller streams' puts could have taken, so it reaches the states that puts can, in any order. A test
with new names then failed again, because those had been admitted as lagging; the repair of a first
version has a lower threshold for that reason. Thresholds alone did not
suffice in long runs; [repair in a full space](repair-in-a-full-space.md) describes what else it took.

## Quotas

A stream's names hash to all shards. Giving each shard an equal part of the quota would leave a
stream with one name a quarter of it or less, and an exact quota needs a transaction across shards
for every put.

| Design | Result |
| --- | --- |
| Each coordinator reads the shards' totals and adds its own running puts | Built first. In an aligned burst no node sees another's puts, so 600 ranks can exceed the quota by 599 objects. |
| Each put announces itself at its name's shard, then reads all shards | Not built. Concurrent puts see each other and all withdraw, so a burst near the quota livelocks. |
| Charges in one shard's log | Not built. It is exact through failures, but adds a log sync to every put and a protocol for orphaned charges. |
| **The same sum at one shard's leader, for the puts of all nodes** | Of 40 concurrent puts on five nodes, exactly the 10 that fit commit. All nodes share one usage query. |

The charges are soft state. A new leader could wait for the coordinators to repeat them, but that would
add most of a second to every failover. Instead a put that has run for over 100 ms repeats its charge
before it commits, which leaves only the commits in flight uncounted.

Reading the first design again found two more errors: a shard that did not answer counted as empty, and
a regeneration was charged although its version is live, so it could not run in a stream at its quota.
