# Repair before puts in a full space

## Problem

In eight-minute runs of `test_tolerated_faults_in_a_full_space`, one or two versions stayed under-protected
for more than 120 s. [Lower thresholds for repair](admission.md) had fixed only the short runs. Our guess was
that puts refilled the returned node first.

That was one of three causes, and not the one in the failure that we reproduced (one of two complete runs).
There the version was a `durability="disk"` checkpoint, and all eight disks were at least 99.5% full while each
arena had 2.6 MB or more free.

## Causes

Each has a test in `full_space_repair_test.cc`, with whole nodes in simulated time. We turned off one mechanism at
a time, and only its own test failed.

| Cause | Mechanism | Versions left without it |
| --- | --- | --- |
| Puts take the capacity of a returned node while repair is still copying | Nodes reserve their share of each shard's backlog | 32 |
| Spill fills the disk once the arena is half full, so the last free capacity is all RAM, where a durable replica cannot stay | Other streams' replicas move from the disk back to RAM | 1 |
| Small puts keep every node's free capacity below the size of a large version, although the sum would hold it | One node moves smaller replicas to the others | 1 |

## Why a reservation does not deadlock

The earlier attempt reserved capacity on the nodes that had *refused* a repair, and all four seeds still failed.
Those are the full nodes, and a stream with `keep_last` frees nothing unless it can put. The rule is now the
opposite: a node reserves while it *accepts* repairs, and cancels the reservation when it refuses one. So puts wait
only for repairs that make progress. The other two mechanisms need no retirement at all.

Two designs were rejected without being built. Stopping all puts from a failure until the end of its repair stops
a space that has lost a node for good. Reserving the whole backlog on every target refuses puts in a large space
that has plenty of capacity.

## What failed on the way

| Attempt | Result | Change |
| --- | --- | --- |
| The reservation travels only with repair requests, as an equal share among the accepting nodes | 31 versions left, against 33 without any reservation. Puts fill a node before the first request arrives, and the share is too small until all other nodes have refused. | A joining node gives puts 1/32 of its capacity for 2 s, and shards tell it what it held. |
| Compaction moves any smaller replica | Passed with one seed, and failed after an unrelated change. A small replica shares a disk block, so its move frees nothing and uses up the other nodes' margin. | The block moves to RAM first. |
| The backlog omits active transfers | 1 of 100 seeds left one version. An inline copy is allocated only when its bytes arrive. | The target reserves it meanwhile. |
| The disk test with a 256 KiB arena | 59 of 100 seeds failed: the free RAM was smaller than one 64 KiB block. | The test's arena is 640 KiB. A real one is at least 16 MB. |

All four tests then passed with 100 seeds each. The unchanged fault test passed all eight of its eight-minute runs
(seeds 8 to 12), four of them before the last three rows above.

## Limits

- Moving a replica to RAM needs free RAM for it, so a node whose spilled objects are all larger than that cannot
  free its disk.
- Compaction moves only replicas that are smaller than the version, at most twice its size, one at a time.
- Puts still take capacity until a failed node is declared dead.
