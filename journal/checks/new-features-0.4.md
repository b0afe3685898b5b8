# An independent check of groups, steps, batched reads and datasets in 0.4

A tester (a model) that wrote none of this code ran real node and client processes on one machine, in a network namespace
without a route out. Payloads were random, and names were skewed by a cubic distribution. The drivers were temporary;
only the regression tests are in the repository.

## Findings

| Finding | State |
| --- | --- |
| A step group retired unread steps after a `name_count` that was too low. | [Fixed](../bugs/steps-of-a-run-with-excess-names.md) |
| A replaced collective reader fenced its successors. | [Fixed](../bugs/replaced-collective-reader.md) |
| After its node fails, a member can exceed `max_in_flight`: its new node learns of the held events shard by shard, and not at all for names that have moved. Seen in 2 of the 7 histories with node faults alone, as 3 or 4 held events. | Open; `test_max_in_flight_after_a_node_failure.py` is a strict expected failure. |
| Without a run, `step.ack()` leaves a version whose name has put the same step again. | Added to the manual. It is not delivered, and stays retained. |
| `group retry` printed 1,024 for 1,100 parked versions of one shard, since it counts only the logged ones. It released all. | Open, without a test |

The first two came from reading the code and then writing a case for each suspicion. The random histories found only the third.

## Recorded histories

Each had four nodes and 12 to 18 s of load. A node fault was a SIGKILL and a restart, or a SIGSTOP of up to 5 s, one at a time.
Some restarts of the group and read histories had an empty disk. A member fault was a SIGKILL, a SIGSTOP or, in groups, an eviction.

| Workload | Volume | Checked |
| --- | --- | --- |
| Groups: 3 to 3,000 names, up to 900 kB, members that join, leave, compute for 3 s or use thread pools, with shared memory or TCP; `ack`, `ack_async`, `ack_many`, `nack` and the three queue options | 42 histories, 190,482 puts, 201,330 deliveries, 474 members, 173 faults | Bytes, order and gaps for each member, no repeat without a fault, every version delivered, `max_in_flight`, an empty backlog, the end of every subscription |
| The same with unequal patterns, rollbacks and `complete_steps`, tasks that are parked, or 7 MB objects in 16 MB arenas | 17 histories, 27,021 puts, 107 faults | The same, without `max_in_flight` under faults; no data of an abandoned step |
| `subscribe_steps`: shared, collective and without a group; blocks with ghost cells, in lists and column-major; 1 to 12 ranks | 10 histories, 1,602 steps, 120 runs, 47 faults | Selections against NumPy, order, every step read by each reader, `get_step`, the resume step |
| Rollbacks of complete steps beside shared and collective readers | 6 histories, 551 rollbacks | No step mixes two attempts, and each reader gets the last attempt |
| `get_many`, `get(selection=)`, `list_versions` and `retire_all` with spill, then checkpoint and restore | 3 histories, 120,538 keys, 18,990 selections, 480 listings, 22 retirements, 18 faults | Bytes against NumPy, P2, final retirement, complete listings |
| `StreamDataset.commit` of random and late ids, and `VersionDataset`, each with a node killed; one rank | 2 runs of 900 samples | After each epoch, the backlog is exactly the uncommitted samples |

Two further histories with parked tasks and member faults reached the driver's timeout, so they were not checked. Both still made
progress, and the time was their last member's: one slept in its tasks, and the other acknowledged each event only after an empty poll.

## Single cases

About 55, which passed except for the findings:

- Parked versions across `down` and `up`, checkpoint and restore, leader changes and a rollback.
- A held event that is retired, rolled back or deleted; nacks out of order, after the end, and from eight threads; `ack_async` after `fork`.
- A backlog of 1,500 steps; steps across restore, import, and `down` and `up`; a step with a lost version, or with lineage and a killed holder.
- A step of 24,000 blocks; slices with bounds up to 2^70; global shapes of 2^63 - 1; views that exceed the arena.
- `begin_run` with both holders of the newest step frozen, killed, terminated, or one of them emptied. It raised `LostError` with
  a holder's name for frozen and killed ones, and resumed from that step once the frozen or terminated ones were back.
- A `name_count` of 2, 3 and 6 for four ranks. The next run resumed from a step with all four.

## Not checked

Network partitions and slow links, several hosts, several training ranks, objects above 7 MB, C and Fortran, and sanitizer builds.
