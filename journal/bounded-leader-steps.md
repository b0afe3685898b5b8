# Bounding the steps of a shard's leader

## Problem

Members that left or joined a large backlog, a large acknowledgement and a new leader's repair queue each ran in one step
of the consensus loop. A step above 400 ms causes an election, and the next leader repeats the step.

## Measurements

The CPU time of the longest step in `leader_steps_test.cc`, with 400,000 names. One run each on a loaded machine, the
first release at `-O2` and the others at `-O1`.

| | First release | With cursors | Final |
| --- | --- | --- | --- |
| A new leader inherits the versions to repair | 315 ms | 23 ms | 3 ms |
| 20 members leave together | 1,540 ms | 34 ms | 11 ms |
| 2,000 members join one by one | 875 ms | 6 ms | 7 ms |

Cursors were not enough. The 23 ms were the rehashing of the repair backlog, which is now partitioned. The 34 ms were
glibc consolidating many small freed blocks in one later call: jemalloc, which nodes use, gave 8.5 ms, so the test turns
that behaviour off.

## Design

- A member that leaves is only marked. Each access to a name detaches it from former members, and one background scan
  serves all that left together. A list of names per member would still have been one long step for a member with a
  million names.
- Choosing a member costs time in proportion to the group, so a step takes fewer names as the group grows.
- A rebalancing round moves a reservoir sample of 16,384 names, instead of listing and shuffling all.
- Freeing a large table is a long step too, so that is spread over turns of the loop.
- The leader splits a large acknowledgement into log entries. The state machine is unchanged, so old logs replay.

## What remains

A leader that steps down frees its repair queues in one step. A subscription with `start="latest"` receives its initial
positions in one message.
