# A run with `max_kept_step` followed rolled-back steps

Found by an independent tester (a model), in that new option. After `retire_after_step` to step 2 of 5, an appending ADIOS2 writer continued with step 6.

**Cause.** The run followed the newest complete step, which a rollback does not lower.

**Fix.** The record has the lowest step of the rollbacks of `STREAM/*` since a newer step last completed, and that limits the run too. It costs nothing.

**Test.** `NameCountTest.RunWithMaxKeptStepDoesNotFollowRolledBackSteps`.
