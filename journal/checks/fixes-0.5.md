# Independent checks of the fixes of 0.5

Five independent testers (models) each tried to break a part of the finished fixes on the unchanged programs, and read the tests that those had changed.

| Part | Finds | Of which regressions | Loses data |
| --- | --- | --- | --- |
| Python and the shards | 2 | 2 | None |
| Launching and disks | 9 | 6 | Two left the only logs unusable without `recover`, as 0.4 did |
| Steps and ADIOS2 | 6 | 4 | None |
| Transfers, lineage and quotas | 5 | 4 | None |
| Groups and task queues | 6 | 6 | None |

Each fixed find is in [bugs/](../bugs), mostly as a wrong guess of the first fix. The second fixes have not had such a check.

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

Nobody has checked the changed expectations of the launch, disk and ADIOS2 tests.
