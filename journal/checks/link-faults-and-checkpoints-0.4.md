# An independent check of groups, steps and parallel checkpoints under faults in 0.4

A tester (a model) that wrote none of this code ran real node and client processes on one heavily loaded machine, in network
namespaces without a route out. `soak_groups_and_steps.py` repeats the histories. The checkpoint driver, the C and Fortran readers, and
the script behind the rows marked * were temporary.

## Findings

| Finding | Found by | State |
| --- | --- | --- |
| A restore's worker that resumed after `up` had returned put versions into a deleted stream, and undid a rollback, so that `keep_last` retired the resume step. | Reading the code | [Fixed](../bugs/late-restore-worker.md), with one limit |
| `get_step` raised `NotFoundError` during a `begin_run` that followed `retire_after_step`. | One history | [Fixed](../bugs/newest-step-during-begin-run.md) |
| After a shard's leader fails, a member whose own node is healthy can exceed `max_in_flight`. The likely cause is that its node forgets a held event once the new leader has given the name to another member. | Two histories | [Fixed](../bugs/in-flight-events-of-moved-names.md) |

## Groups and steps

Each history had eight nodes in four racks, links of 60 MB/s, two or three workload processes, and 10 to 100 s of faults. The ordinary workload
of the fault tests ran beside the new roles. Eight of the 16 histories also had aligned bursts of 1 to 5 MB objects, and members whose speed changed.
A 17th ended at the second finding, and is not counted.

| Faults | Histories | Calls | Recorded faults |
| --- | --- | --- | --- |
| Nodes and racks are killed, wiped, rolled back, terminated, frozen or cut off in one or both directions. Clients are killed or frozen. | 3 | 82,759 | 40 |
| Each shard's leader in turn, and so each assigner, is killed, frozen, or cut from the members in one or both directions | 2 | 62,657 | 48 |
| A link has 0.2 to 5 MB/s, or loses 2 to 30% of its packets. A slow node sometimes fails too. | 5 | 153,272 | 45 |
| The paths between two racks are slow or cut, and then the node that has relayed the most fails | 3 | 113,407 | 49 |
| One of two adapters fails, and sometimes its node restarts meanwhile | 2 | 79,514 | 41 |
| A mix, with two C and two Fortran readers | 1 | 42,385 | 24 |

| Promise | Evidence | Result |
| --- | --- | --- |
| P1, P2, P4 and P5, by the history checker | 81,437 puts and 28,592 gets that succeeded | No violation |
| P3 for each member: order, no gap, and a repeat only after its own `nack` or `ack_timeout` | 48,724 events of the two queue groups, 1,616 nacks | No violation |
| Nothing is stuck: every subscription ends, every backlog empties, and no call with a 30 s timeout expires | `ack`, `ack_async` and `ack_many`; 195 nacks that park a version, and `group retry` | No violation |
| * A parked version is not delivered before `group retry`, and `delivery_count` stays within `max_deliveries` | The same | No violation |
| * `max_in_flight` | The same | Exceeded by one event, 5 times |
| * Only a fault repeats a version in another member | 23,391 events without `nack` or `ack_timeout` | 37 repeats. Those that were inspected came during a fault. |
| * `delivery_count` rises with each nack | 1,616 nacks | It did not in 4 cases, all during faults, where it is a lower bound. |
| * No event for a version that the group has acknowledged | 48,724 events | 9 arrived after another member's `ack`. Those that were inspected came within 1.5 s of it, during faults. |
| A step has one run's bytes: selections with strides, `out=` in both orders, `step.get` and `get_many` | 27,043 reads and 5,185 batches, through 471 runs and 165 rollbacks | No wrong element |
| `get_step` is as new as any step that was complete before the call, and `begin_run` resumes from the newest | 5,185 and 471 calls | No violation, apart from the second finding |
| The shared group and each collective reader read the last attempt of every step; order without a shared group | 630 subscriptions, 21,876 acknowledgements | No violation |
| Boxes in C and Fortran | 4 readers, 184 steps each | No wrong element |

## Checkpoints that the nodes write and restore

Five nodes held 1,500 small objects and 48 names with versions of up to 2.5 MB, under 38,980 puts with sequences and acknowledgements. In three of five runs, one
node saw a stale copy of the directory at the same path. Each of the 57 checkpoints was followed by a restore into four nodes.

| Operation | Faults while it ran | Result |
| --- | --- | --- |
| Checkpoint | 49: a node is killed, wiped, terminated or frozen, also the command's own; a worker is killed or stopped; the command is killed, or paused for up to 17 s | All succeeded, except the 4 killed commands. So did 13 that followed at once, some beside a worker that resumed. |
| Restore | 43: workers or a node are killed, stopped or paused; the command is paused for up to 9 s | All succeeded |

All 92,365 restored versions had the right bytes. Each restore was one instant for 24 ordered pairs of names, had everything that was acknowledged before the
last successful checkpoint began, and continued its version numbers and sequences.

## Not checked

- Several hosts, added latency and reordering (the kernel had no `netem`), more than one tolerated failure, and sanitizer builds.
- Objects above 5 MB in groups. Uploads that restart on another node and degraded nodes had no scenario of their own, and no counter confirmed that the link faults caused them.
- Writers and group members in C and Fortran, ghost cells under link faults, and steps without a run.
- Checkpoints through link faults or on a network filesystem, and a killed restore.
- Hand-off times.
