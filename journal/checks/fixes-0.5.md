# Independent checks of the fixes of 0.5

Six independent testers (models) each tried to break a part of the finished fixes on the unchanged programs, and read the tests that those had changed.

| Part | Finds | Of which regressions | Loses data |
| --- | --- | --- | --- |
| Python and the shards | 2 | 2 | None |
| Launching and disks | 9 | 6 | Two left the only logs unusable without `recover`, as 0.4 did |
| Steps and ADIOS2 | 6 | 4 | None |
| Transfers, lineage and quotas | 5 | 4 | None |
| Groups and task queues | 6 | 6 | None |
| The second fixes of steps, ADIOS2, task queues and quotas | 1 | 0 | Yes: a refused ADIOS2 `Write` retired steps of a stream without a run |

Each fixed find is in [bugs/](../bugs), mostly as a wrong guess of the first fix. The second fixes of launching and transfers were only read, and the last find's fix has had no check.

## Changed tests

| Change | Outcome |
| --- | --- |
| Three cases of the step tests were dropped: `begin_run` during a regeneration, a surplus name's incomplete event, and pruning under the present rules. | Restored. |
| A test expected the rest of a step to stay after an interrupted `ack`. | That was a bug, and is fixed. |
| The interrupted import ran two rounds instead of three, and the import beside deletions could pass without its trigger. | Restored; the second skips without its trigger. |
| No test checked exit codes after `destroy_process_group`. | Restored, with the mark `large`. |
| A fault test expected backpressure for a put that the first fix refused as too large. | The fix was narrowed, and the test is unchanged. |
| Two lineage tests expect a producer that has read both incarnations of an input to keep taking replicas, where it regained a single replica before. | Kept. The client cannot know from which of the two an output was computed, and replicas are the safe side. |
| Omitted samples fill a stream before the first commit. | The bug is open for that case, with an expected failure. |
| Released memory may take 30 s instead of 5 s to leave the resident set. | Kept. The test polls, and the bugs kept it without a limit. |
| The manual's loops run through a loss, and no longer through a cut of 15 s. | Open. A short outage can still report *lost*, which has its own expected failure. |
| A simulation had replaced the process tests of a flush and of subscribers on saturated disks. | Restored, with the mark `large`. |
| The fan-in of selections may use 500 MB instead of 300, and lacks its case of 150 readers. The repair on hard disks waits for 4,000 objects instead of all, and the flat names are 100,000 instead of 250,000. | Kept for CI's time. The larger originals passed. |
| The restored voter's test no longer checks `survivable_failures`, and a script stands in for Slurm 21.08. | Kept. No real Slurm 21.08 has run the fix. |

## Leads

- In a user namespace that does not map root, any unmapped user's `--data-dir` or `--spill-dir` looks like root's, and is accepted. The node's subdirectory and files are still checked.
- The poll that finishes an interrupted `ack` may miscount names whose step history has been forgotten.
