# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. It describes the code
at the time of the decision; [docs/](../docs) describes the present. [bugs/](bugs) has one record for each bug.

## Foundations (`base`, `protocol`, `net`)

- [What existing staging systems do, and where we differ](existing-systems.md)
- [Coroutines over abstract I/O, and reflected structs as schemas](runtime-and-encoding.md)
- [The event loop and RPC](event-loop-and-rpc.md)
- [Stored formats that can grow](stored-formats.md)
- [Nothing that is written may be unreadable](stored-sizes.md)
- [Copying and checksumming](copy-path.md)
- [The latency of a small hand-off](small-object-latency.md)

## Consensus (`raft`)

- [Why consensus is our own](own-consensus.md)
- [Recovering a group whose majority restarted](consensus-recovery.md)
- [Voters whose disks fail](voter-faults.md)
- [Recovering from a lost majority](lost-majority.md)
- [A recovery of every group undid stream changes](recovery-of-every-group.md)
- [Readers and counters ignored the recovery generation](counters-after-recovery.md)
- [Wrong answers that the nodes cannot detect](undetectable-rollbacks-and-majorities.md)

## Membership (`cluster`)

- [The controller: decisions in the log, and phases for stopping and starting](controller.md)
- [Failure detection without the controller](failure-detection.md)
- [The pause after a silent failure](failure-pause.md)
- [False suspicions and elections sustained an overload](overload-feedback.md)
- [Slow leaders, degraded nodes and cut paths](degraded-nodes.md)
- [The cost of a membership change at 10,000 nodes](membership-at-10000-nodes.md)
- [What lets `down` report success](down-evidence.md)

## Directory (`directory`)

- [The directory's state: compact rows, copy-on-write snapshots, bounded log entries](directory-state.md)
- [Bounding the steps of a shard's leader](bounded-leader-steps.md)
- [Latency during snapshots and voter changes, and ten million versions](metadata-latency.md)
- [Ten million live objects](ten-million-objects.md)
- [Reclaiming names](name-reclamation.md)
- [Suspected bugs of the shards that were not changed](limits-of-bounded-shard-state.md)
- [The order and the finality of decisions on puts](put-decisions.md)
- [Sequences that identify an input](event-sequences.md)
- [A commit in flight exceeded `max_bytes`](quota-across-leader-changes.md)

## Repair (`directory/repair`)

- [Repair scheduling: a queue per source, and a window that follows the link](repair-scheduling.md)
- [Hedging a slow repair](repair-hedging.md)
- [Hand-offs during a repair](repair-latency.md)
- [A loss verdict outlived the return of its holders](expiring-loss-verdicts.md)
- [Replicas that are known to work](verified-replicas.md)
- [The long tail of a rack's repair](repair-tail.md)
- [Repairing small objects in batches](small-object-repair.md)

## Subscriptions (`directory/subscription`)

- [Assigning a group's names without an assigner](group-assignment.md)
- [One assigner, and versions that choose their member](group-assigner.md)
- [Acknowledgements in batches](batched-acknowledgements.md)
- [Keeping pollers away from a shard](pollers.md)
- [One table of a member's held events](held-event-table.md)
- [The assigner follows each transfer's progress](transfer-progress.md)
- [The tail behind a lossy link](lossy-link-tail.md)

## Runs and checkpoints (`directory/runs`, `archive`)

- [Runs](runs.md)
- [Silence never retires data](final-losses.md)
- [A run with more names than its `name_count`](excess-names.md)
- [The library retires no unread step on an inference](step-conservation.md)
- [Wrong answers at the edges of runs](run-corrections.md)
- [Checkpoints: the cut, the pins and the restore](checkpoints.md)

## Lineage (`directory/lineage`)

- [Lineage: who holds what, and how it fails safely](lineage.md)
- [Lineage when the whole stage fails or changes](lineage-workers.md)
- [A put with lineage reserves its replicas](reserved-replicas.md)
- [Reservations ended with their node's process](reservations-after-a-restart.md)

## Memory and disk (`store`)

- [One capacity rule instead of reservations](capacity-rule.md)
- [Compaction against a partition for small objects](arena-compaction.md)
- [Best-fit ranges against fixed frames](arena-allocator.md)
- [The arena's pages and allocator](arena-pages.md)
- [Saturated pairs in a small arena](saturated-arena.md)
- [The layout of the disk tier](spill-files.md)
- [Which replicas leave RAM](spill-victims.md)
- [Pacing spill so that commits stay fast](spill-pacing.md)
- [Where puts lose time during a stall](spill-put-latency.md)
- [Logs in RAM, and spill on a shared filesystem](spill-directory.md)
- [Reading a backlog back](read-back.md)
- [Reads under overload](reads-under-overload.md)
- [Overflow to idle nodes](overflow.md)
- [Admission that lets a full space drain](admission.md)
- [Reserves for every resource, and the flush onto small disks](full-space.md)
- [Repair before puts in a full space](repair-in-a-full-space.md)
- [Nodes that join a full space](joined-nodes-in-a-full-space.md)
- [Merging underfilled blocks for a refused repair](block-merging.md)
- [Capacity faults that remain](capacity-limits-that-remain.md)
- [Admission by the space's totals: modeled, not built](admission-by-totals.md)
- [Verifying small objects after a resume](verification-at-resume.md)

## Transfers (`transfer`)

- [Moving chunks between nodes](bulk-transfer.md)
- [Send method, streams, chunks, burst order and pages](send-path.md)
- [Chunks choose their path: holders, detours and link scheduling](chunk-paths.md)
- [Detours of late transfers](detours-of-late-transfers.md)
- [The cost of self-tests](cost-of-self-tests.md)
- [Hand-offs beside a broadcast](background-traffic.md)
- [Serving hundreds of simultaneous readers](fan-in.md)
- [CPU time per delivered byte](cpu-per-byte.md)
- [A receive window, relayed messages and several adapters](receive-window.md)

## Puts and the node (`node`)

- [The replica on the consumer's node, or on an idle peer](replica-placement.md)
- [Why the first burst took two transfers](first-burst.md)
- [One hedge rule for puts](put-hedging.md)
- [Where replicas go during a stall](stall-placement.md)
- [Hand-off speed: the roofline, and the comparison with the baseline](handoff-speed.md)
- [The rate of small puts](small-put-rate.md)
- [Signals and limits that end every node at once](process-limits.md)

## Clients (`client`, `python`, `fortran`)

- [The client library's threads, failover and fork handling](client-library.md)
- [Language bindings](language-bindings.md)
- [Exits and signal handlers in the client](exit-and-signals.md)
- [Which batches a commit acknowledges](prefetched-batches.md)
- [The caller names the trained batches](explicit-batch-ids.md)
- [A dataset's cost must not grow with its backlog](dataset-backlog.md)
- [The dataset's steps](dataset-steps.md)
- [A client's resident set](client-resident-set.md)
- [Reading small objects in batches](batched-reads.md)
- [Selections: the holder verifies and gathers](selections.md)
- [Steps and global arrays](steps-and-global-arrays.md)
- [The ADIOS2 engine](adios2-engine.md)
- [What an ADIOS2 writer's Open may retire](adios2-open-and-unread-steps.md)

## Launching (`launch`)

- [Launching and packaging](launching-and-packaging.md)
- [A portable wheel](portable-wheel.md)
- [One Slurm step per host, and no srun](slurm-steps.md)
- [`rostrum run` and its standby](run-supervision.md)
- [Private directories and trusted files](private-directories.md)
- [Records name their process](records-name-their-process.md)

## Measurements (`bench`)

- [Baseline](baseline.md)
- [Measuring hand-offs without disturbing them](benchmark-method.md)
- [The limit that `bench campaign` reports](campaign-limit.md)
- [What the changes of 0.4 gain together on one machine](levelling-on-one-machine.md)
- [Where the time goes on 50 machines](time-on-50-machines.md)
- [What timing every operation found](every-operation.md)
- [The time of each operation](operation-times.md)
- [The first version, 0.3 and 0.4 beside other systems](comparison-of-releases.md)
- [The campaign at a thousand nodes](campaign-on-one-machine.md)
- [The campaign on separate machines](separate-machines.md)
- [What the safety work of 0.2 costs](cost-of-safety.md)
- [What the fixes of 0.3 cost on the put and get paths](cost-of-the-0.3-fixes.md)
- [What the fixes of 0.5 cost on the put and get paths](cost-of-the-0.5-fixes.md)
- [Where the time goes at full size (66f9ddb)](time-at-full-size-0.3.md)
- [Where the time goes on 50 machines, through faults](time-on-50-machines-through-faults.md)
- [Where the time goes at full size (9c1f9fce)](time-at-full-size-first-run.md)
- [Where the time goes at full size](time-at-full-size.md)
- [Limits beyond the full size](limits-beyond-full-size.md)

## Tests and reviews

- [Continuous integration in a third of the time](continuous-integration.md)
- [Seeded simulation](simulation.md)
- [A week of failures in one run](soak.md)
- [Checking the promises from outside](independent-check.md)
- [Independent checks of 0.3](independent-checks-of-0.3.md)
- [The last checks of 0.3](last-check-of-0.3.md)
- [An independent check of the new features of 0.4](checks/new-features-0.4.md)
- [An independent check of link faults and checkpoints in 0.4](checks/link-faults-and-checkpoints-0.4.md)
- [An independent check of combined faults, damaged packets and diskless hosts in 0.4](checks/combined-faults-0.4.md)
- [The last independent check of the promises of 0.4](checks/promises-0.4.md)
- [Independent checks of the fixes of 0.5](checks/fixes-0.5.md)
- [New seeds of the fault pairs](fault-pair-seeds-of-0.3.md)
- [The fault tests missed three kinds of bug](checker-cases-for-rollbacks-and-recovery.md)
- [An independent review of changed tests and exemptions](changed-tests-review.md)
- [Changed tests of capacity, test helpers and datasets in 0.4](checks/capacity-tests-0.4.md)
- [Changed tests of runs, delivery and transfers in 0.4](checks/delivery-tests-0.4.md)
- [Tests of 0.4 that changed because they failed by chance](checks/stabilized-tests-0.4.md)
- [Independent review of deletions, node exits and successful exits](destructive-paths-review.md)
- [Review of the changed tests and documents](review-of-the-later-changes.md)
- [Contradictions and weaker promises in the manual](review-of-the-manual.md)
- [What became of the unconfirmed leads](leads-of-the-testers.md)
