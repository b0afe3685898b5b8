# Recovering from a lost majority

## The problem

With two racks of four gone, 20 of 24 versions had a replica and 4 were readable, because most shards had no
quorum. No command could continue. The rules for doing that safely came from an exhaustively checked model: a
new generation, skipped numbers, a renumbered tail, void replicas, renewed claims, and unknown copies kept.
This entry is about fitting them into the code.

## Where the generation lives

| Option | Verdict |
| --- | --- |
| A field in every Raft and shard message | About 30 message types, each with a check that a later one can forget. |
| A new group id per generation | Every table by shard would need an indirection. |
| The high bits of the term | Chosen. Raft already ignores older terms, prefers newer logs and orders leader announcements by term. |

Shard requests then need no field. They go to the announced leader or to placed voters, and a node that was absent
cannot be placed before it has the new map, because its join must name the incarnation that the recovery gave it.
Drops name an incarnation, and holders now ignore those of an earlier one.

## New incarnations for everybody

Voiding one shard's replicas, renewing those claims and offering those copies would have been a second copy of what a
restart does. Giving every node a new incarnation reuses all of it. The cost is that healthy shards' copies are
verified again too, as after `up`. A recovery is rare enough for that.

## Founding is an election

My first plan copied the log into a group of one voter, which then grew. That group would acknowledge puts on one disk.
A refounding is instead the unanimous election that founds a new group, with a log. The votes also carry the
voters' commit indexes. Without them a founder that knew less than a voter would renumber an entry that the voter had
already applied. Only the controller starts alone, since there is no map to place it with.

A member keeps its old log only if it voted for the founder. I considered deciding that from the first append instead,
but a returning voter whose snapshot is ahead of the leader's refuses every snapshot, and never reaches a comparison.

## The commit index

Each log write carries it, which leaves the last entry of a burst unrecorded, so an idle space would have had its
newest version on each shard renumbered. A member therefore writes it once more when it has been idle for a heartbeat
interval. That is at most one extra sync per 100 ms, and none under load.

## Found on paper

- A recovered controller may lack a stream's creation, and a shard took a stream missing from the map as deleted. It no longer does across a generation.
- An imported name can already have numbers of generation 1, so the skip is relative to the name's own numbers.
- A removed member's vote floor can exceed every surviving log, so floors of earlier generations are ignored.

## Found by a test

The plan first counted a group with a leader as healthy. Real processes ran `recover` 100 ms after the failure, before
such a leader had stepped down, and the command hung in some runs. The simulator had always waited a second.
Only the count of running voters decides now, and the simulator also recovers at once.

## Not built

A log is never treated as provably complete. With enough survivors to prove that against `f` stale domains, the group recovers by itself.
