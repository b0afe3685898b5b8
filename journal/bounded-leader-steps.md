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

## Stepping down

A code review suspected that a leader frees its repair backlog in one step. With 400,000 versions to repair, that took 125 ms with glibc, so over a second at
the default `shard_memory`. Each entry owned a list of former holders. Entries now share equal lists, and the step takes 0.5 ms.
`LeaderWithDegradedVersionsStepsDown` failed before. Real nodes use jemalloc, and there the fault did not show: with 521,000 such versions, the unfixed leader's consensus
thread used 25 ms in the second in which it lost its quorum. The fixed one used 20 ms with 1,228,000.

## A node that holds many versions

| Step | Before | Now |
| --- | --- | --- |
| The retry of 400,000 repairs without a target (`LeaderRetriesVersionsWithoutATarget`) | 340 ms | 0.6 ms, in slices of 512 |
| The count of a draining node's replicas, for each `status` | A visit of each | Two set sizes: the lost versions have an index of their own |
| The search for a version that only silent nodes hold, during `down` | A visit of each | Slices of 4,096, before the counters are read |

A drained node's unconfirmed drops are still counted in one step, and freed in one when it dies. They are few unless a checkpoint delays them.

## Suspicions that did not reproduce

One run each, on three real nodes with one shard of a million reclaimed names, at a load average of 65 on 32 cores. A second client called `stat` every 5 ms.

| Call | Duration | Slowest `stat` | Elections | Why |
| --- | --- | --- | --- | --- |
| `subscribe(start="latest")` | 6.4 s | 0.65 s | 0 | The positions travel in pages of 4,096. The subscriber's node still indexes them in one step, but on its data plane. |
| `list` after `recover` | 6.8 s | 0.012 s | 0 | A page ends after 512 names. |
| `recover` after a crash of every node | 2.6 s, with the survivor's start | | | The scan for stream changes is one step, but covers only the entries after the snapshot. No lost group has a leader to depose. |
