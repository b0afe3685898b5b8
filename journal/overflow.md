# Overflow to idle nodes

## Problem

A put's first copy is on its producer's node. In `bench spill` two nodes produce 80 MB/s each, and
their disks take 40 MB/s, while the disks of the whole space take 480 MB/s.

## Options

- **Local spill only**: once RAM is full, puts write straight to the local disk.
- **Forwarding**: a full node sends the client to another node. The put then crosses the network
  twice in series. It is the fallback, and was not measured alone.
- **Moving committed replicas** in the background keeps RAM free, so puts never change their path.
  The target fetches the copy, and the shard swaps the two replicas in one log entry. Only replicas
  that are not on disk move, so none is written twice. A node gives above 70% and takes below 60%,
  so none moves back.

## Results

The command and rounds are those of [spill-victims.md](spill-victims.md).

| | Moving and forwarding | `--local-spill-only` |
| --- | --- | --- |
| Put p99 during the stall, ms | 64, 38, 16 | 233, 252, 213 |
| Written, GB | 3.31, 3.28, 3.27 | 4.56, 4.29, 4.21 |
| Time to drain, s | 7.2, 5.8, 4.9 | 10.5, 8.7, 7.1 |

Local spill also writes more than both replicas of the whole stalled stream's backlog, 3.84 GB:
analysis falls behind, so its input spills too. The price of moving is one more transfer for about
half of the producers' bytes. Each move costs a lookup and a call, so it is weak for tiny objects.

At the default sizes, with the 18 s stall of the same entry:

| | Moving and forwarding | `--local-spill-only` |
| --- | --- | --- |
| Put p99 during the stall, ms | 16, 9, 40 | 277, 273, 290 |
| Hand-off p50 of the snapshots during the stall | 5.6, 4.7, 7.3 ms | 7.4, 7.7, 7.5 s |
| Written, GB | 4.50, 4.49, 4.50 | 5.47, 5.49, 5.38 |
| Read back, GB | 1.72, 1.70, 1.73 | 3.16, 3.04, 3.10 |
