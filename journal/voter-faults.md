# Voters whose disks fail

## The problem

Any Raft I/O error but a full disk ended the process. A spare node with a read-only disk therefore exited
when it was chosen to replace a dead voter, and took its RAM replicas along at the moment when they were the
last ones. A full disk had the opposite fault: the member waited for ever, nobody replaced it, and `status`
hid the pending voter behind any dead node.

## What a member does after a failed write

| Option | Verdict |
| --- | --- |
| Stop the member, keep the process | A two-second error or descriptor shortage would cost the vote until a restart. With three nodes nothing can replace it. |
| Restart the member from its files, under a new id | A transient error on a majority would turn into a recovery election, which needs more voters. |
| Repeat the write in a new segment | Chosen. The member has acknowledged nothing unsynced, so it has forgotten nothing and keeps its id. |

A second sync of the same file proves nothing, because Linux may have marked the failed pages clean. A new file
has no such pages. The record may then be in both files, and replaying it twice gives the same log.

## Who notices

The node judges its own disk, because only it can tell a hung disk from a slow catch-up, and it can do so while
idle. The leader judges progress, which also covers a learner that it cannot reach. The first verdict excludes
the node from all groups. The second only makes it the last choice of one group, since the fault may be the leader's.

## Repairing files

The log after the snapshot and the state are in memory, so a running member never needs its own files. The scrub
therefore repairs every kind of damage in one way: it starts a new segment and takes a snapshot. Rewriting the
log instead would copy up to three quarters of a snapshot's size on the loop, and a crash between its pieces would
truncate the log.

## Rolling back a whole domain

The recovery quorum tolerated `f` stale disks, but a rack holds two of five voters when there are three or four
racks. It now has to overlap every majority after its `f` largest domains are removed. Configurations carry their
voters' domains, because a cold start has no map.

The price: after a crash of every node, a space of three racks needs all five voters of each group, where four
sufficed. An entry can be on one rack and on the absent voter alone, so no smaller quorum is safe. I rejected a
fallback to four after a timeout, because it can give two puts one version number. `rostrum down` still needs only a majority.

A second hole was the placement on two remaining racks, 3 + 2, where one rack alone was a majority. I first planned
four voters, 2 + 2, but that cannot be placed when a rack has one node left, and survives fewer node failures.
Instead every quorum must span more than `f` domains.

## Draining beside a failed disk

`FaultPairTest` seeds 8318, 8690 and 10562 drained the only node of one rack of four, after the disk of another
rack's only node had failed. The check for `2f + 1` remaining domains counted that rack, so the votes moved to two
racks, and the next failure stopped a shard. The check now counts only nodes that can vote. It counts every node if
the drained one cannot vote itself, because that drain removes no working vote.
