# Admission by the space's totals: modeled, not built

## Problem

A node admits a put by what it holds itself. A repair changes what each node holds, so a tolerated failure changes which puts
a full space admits: a consumer's output is refused although the same workload finishes without the failure. Versions that
replace smaller ones grow past the limit, and take the room that repair needs. The present rule
([capacity-rule.md](capacity-rule.md)) has been corrected twice with per-node state (`UsageFloor`, `ReserveUsage`), and
each correction left a neighboring case.

## Proposal

A node decides by its proportional share of each stream's total in the space, which a repair does not change. It adds its
own admissions until the totals are refreshed. A replacing version needs room for its growth, and the limit of the space
falls only once its contents have.

## Model

`tests/models/capacity_space.py` has both rules over nodes that are byte counters. `capacity_trials.py 50 8` fills a space
with each of four workloads, and then runs it to its end: without a fault, and after `f` racks die, return empty, or are
replaced twice. It draws six kinds of layout: equal racks, unequal racks, `f = 2`, durable streams on smaller disks, skewed
placement, and mixtures. Each row is 300 trials without a fault and 900 with one; each cell is the present rule, then the
proposal.

| Workload | Stalls without a fault | Stalls only after a fault | Repair does not finish |
| --- | --- | --- | --- |
| Two-stage pipeline | 22, 3 | 75, 13 | 2, 2 |
| Retained outputs | 5, 6 | 164, 15 | 0, 0 |
| Retained steps | 1, 3 | 49, 0 | 0, 2 |
| Growing versions | 0, 0 | 0, 0 | 594, 8 |

The present rule fails in the model as it does on real nodes, which is the only check of the model so far.

## Decision

The proposal is not built. It removes nine in ten failures, but it does not pass:

- All 15 stalls of retained outputs have durable streams. The disk's limit is smaller than the node's, and a rack with
  large disks takes much of it along.
- Repair remains unfinished mostly with unequal racks. The totals say that the bytes fit, and the racks that a version may use
  are full.
- Late steps may use 16/15 of the limit, which is part of repair's room.
- Pipelines still stall when a step's inputs fill the space before its slowest rank has written.

The model omits disk blocks, copy counts, lineage and quotas, and no one but its author has tried to break it.

## Wrong guesses

The model's relocation first had no budget, on the assumption that each move makes progress. The moves for two damaged
versions can undo each other forever.
