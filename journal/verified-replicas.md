# Replicas that are known to work

## Problem

A replica counted as protection for as long as its holder's incarnation lived. Five faults turned that into loss on
real processes: a hung disk, read errors during a repair, deleted spill files, damaged headers, and holders that booted
late after a power loss. Repair, loss detection and step counts each had their own test for a usable replica.

## Decisions

| Question | Chosen | Rejected without being built |
| --- | --- | --- |
| How does a shard learn of a bad copy? | A condition in the claim, sent as an ordinary offer. That has batching, retries and the shard's answer "delete it". It only worsens within a claim, and recovery takes a new generation, so reordered messages are harmless. | A second report message, which needs its own ordering. A flag on the node in the map, which cannot describe one file. |
| Is a checksum error final? | No. Only corrupt RAM is deleted. | Deleting it: a failing controller returns wrong bytes too. |
| Which copy is surplus after a cold start? | None, unless enough holders have joined since. Absent nodes die in the epoch that ends the phase, or they would count for a moment. | Always keeping the newest offer, which keeps data on a flapping node. |
| What does an idle node check? | One synced sector, the existence of 64 files and one header, every 3 s. | Reading 64 headers, which is half a second of seeks on a hard disk. |

## What the simulation of fault pairs found

We wrote the oracle after the mechanisms, and it failed 27 of its first 120 seeds. Some were its own mistakes or
known faults. These were new.

| Pair | Finding | Change |
| --- | --- | --- |
| Read errors, then `down` and one absent host | Our guess that replicas in RAM could stay on a node with a failed disk was wrong: the flush "saved" them there. | All its replicas are replaced, and its flush fails. |
| Damaged data, then `down` | The flush trusted a spilled block, and the intact copy in RAM ended with the process. | The flush reads the blocks of copies that are in both tiers. |
| Damaged headers in a full space | They could not be rewritten, and `status` was clean. | It reports them. |
| A full filesystem on an idle voter | `status` was clean until the next write. | The probe reports it. |
| A rack dies in a full space | Repair took the next stage's reserve, and the consumer could not put. | Repair on a surviving node leaves it. |
| The same, with 6 kB lineage outputs | Three outputs of the consumer used up the margin of the regeneration that it awaited. | That regeneration may take half of the next stage's reserve. |

The oracle has two exemptions, in which the fault destroys the copy and no node decides anything: a holder evicts a copy
from RAM before it has noticed the damage of its block, and the move of a lineage output commits within 2 s of a
failure. The rule for what may be lost still applies to both.

With a limit of 48 copies per node, 5 of 462 seeds still deadlocked after the last change: the reserve was two copies
and the consumer keeps four outputs. The test's limit is now 128.

About 4,000 distinct seeds ran, on a loaded machine. One failed: the oracle took the remains of a rightly dropped copy
in a shared pack block for a copy. On a later build the same seed found the last row above. After both changes, 462
seeds passed.

| Mutation | A seed that detects it |
| --- | --- |
| A log error ends the node | 2 |
| An unreadable copy is deleted | 116 |
| Holders from before a cold start count | 47 |
| Conversions come before regeneration | 97 |
| No copies are reserved for the next stage | 1 |

Giving regeneration the priority of a put, with conversions still last, was not detected in at most 300 seeds.

## Replacing a node of a full space

With the producer stopped, 200 seeds and 12 runs on real processes repaired everything. With a producer that keeps
running and a replacement under a new name, 24 of 100 seeds left up to 22 versions under-protected. Puts filled the new
node before the old one was declared dead, and repair had to leave a reserve that the old node had not left. A joining
node now keeps its capacity while any node is suspect, and repair may fill it almost completely. No seed of 600 fails.

## Drains

Concurrent drains stalled because the node that coordinated one was itself drained first. The draining node now finishes
its own drain, and the command only waits.

## 32,000 seeds

With the fixes above, 2 of about 32,000 seeds of the fault pairs fail, and the run was stopped there. None lost or deleted data. In seeds
15445 and 24877 of the commit "Link the fuzzers' new dependency, and record the cost of this release", a full space
does not drain: the consumer's `durability="disk"` output is refused with "the disk tier has no space". This violates I19, and is not fixed.

One real `recover --accept-loss` did not return within 300 s, although its shard had a new leader. It was not reproduced in 274 runs after
"Judge a lost group by its running voters, not by its leader", and its cause is unknown.
