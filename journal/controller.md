# The controller: decisions in the log, and phases for stopping and starting

## What the log holds

A state machine that applies requests would run voter placement and stream validation during replay.
Any later change to those rules would make an old log yield another map. So the leader edits a copy
of the map with pure functions, and logs the difference, conditional on the epoch. The state machine
is five lines, and the same delta is what nodes flood.

Each epoch costs every node a copy of the map, so concurrent changes share one, and epochs are 50 µs
per node apart. In one run at 1,000 nodes, init, 41 deaths and rejoins, `down` and 1,000 joins took
153 epochs together.

## Stopping and starting

On the way down and up, most nodes are silent for a while. Three options:

| Option | Verdict |
| --- | --- |
| Treat it as failures | Starts to repair everything, and replaces voters that are about to return. |
| Declare every node dead at a cold start, with exceptions in repair and placement | True of the old processes, but every group then has a dead majority and reads as lost. |
| A phase in the map that suspends deaths, repair and loss | Chosen. Shards see it through their logs, so "no commit after the flush" is a fact about log order. |

A cold start needs no marker: only a recovery from the logs lets a process lead before it has joined.

I first meant `down` to freeze the groups and record their final positions centrally. A record per
node is simpler, needs no shared filesystem, and also covers SIGTERM.

At 1,000 nodes `down` takes 1.2 to 1.5 s. `up` took 5 to 15 s, and once 32 s, with 32 MB arenas on a
machine that was also compiling (load average above 100). In that run the processes started to listen
over 24 s, and every shard had a leader 1.1 s after the last one. The cost is starting processes on
one host, not the protocol.

## Lost or unavailable

A shard is lost when most of its voters are dead. The *placement* cannot answer that: the controller
replaces two dead voters in the map, a third dies before the group has followed, and the placement
looks healthy while the group is stuck. The map therefore also has the voters that each group last
reported, and a placement is frozen once most of those are dead.

Voters that return with empty disks are not dead, yet the group never recovers. The controller marks
that after four failure timeouts without a leader. This is a timer, so a very slow log replay could
read as lost for a time; nothing is deleted, and the mark goes when the group answers.

## With too few domains

When one of three racks is dead, no placement survives the loss of another rack. Keeping the dead
voters would honor the rule, and leave three of five alive, so that one more *node* failure loses the
shard although its data is fully repaired. The controller moves the voters to the two remaining racks
instead, and back when the third returns.

## What failed

- **A second leader change.** After a rack failure at 1,000 nodes the log showed shard 0 electing a
  leader at once and another 3.4 s later: the new placement preferred a different voter. The elected
  leader now wins ties.
- **Drain could lose an unreplicated put.** A commit delayed past "no replicas left" could still list
  the draining node. Found by reading; shards now refuse such claims.
- **SIGTERM on every node** flushed the replicas that existed, while new puts were still acknowledged.
  Also found by reading; a stopping node now refuses new claims first.
- **A drained node stayed for ever** if its coordinator died before stopping it. The simulator found
  it; the node now exits by itself.
- **One transient disk error failed the next `down` too**, because the store suspends writes for a
  second. The flush now retries.
- **A repair storm after all.** The phase ends when the last node answers, but that node may still be
  scanning its disk. It fetched what it already had, and after one failed request its versions were
  copied to other nodes. Release builds hid it; the restart test failed under ThreadSanitizer, and a
  slow simulated disk reproduced it. For 30 failure timeouts after a cold start, repair now waits for
  a holder that has rejoined. A disk that takes longer than that to re-read still causes copying.
- **A `delete_stream` that had timed out deleted later data.** The independent check froze the client's
  node, repeated the call elsewhere, created the stream again and put to it. The node resumed and
  forwarded the old request. Request ids removed duplicates of one call, but did not order two calls.
  A change now carries the number of stream changes that its client knows of, and is returned with the
  current number if its stream has had a later one. Only a client that is still in the call can repeat
  it. The alternative, a change epoch in each stream's map entry, would make the 600 identical
  `create_stream` calls of a campaign change the map and invalidate each other.
- **A node could keep a stale port of a healthy peer for ever**, in one of 12,000 seeds. It accepts an
  unmapped endpoint while the peer is dead, and took the map's again only when the peer's *process* changed.
  A paused peer rejoins as the same process. Now every new incarnation restores the map's endpoint.
- **A delayed duplicate of a drain's stop request ended the node's next process.** It now names the incarnation.
- **A recovered controller that nobody could join**, in one of 80,000 seeds. Most voters had restarted, so their
  old processes were expired suspects, and every node concluded "lost" without sending its join. Joins now
  ignore that conclusion.
