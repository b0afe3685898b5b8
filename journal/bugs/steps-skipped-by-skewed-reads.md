# `subscribe_steps` skipped complete steps

An independent tester (a model) found two cases without a run: a slow rank that caught up between two pages of a scan, and a name per step with one late shard.

**Cause.** The cursor moved to the first complete step, although the lower ones had been read earlier.

**Fix.** The cursor passes a step only in a scan that began after that step or a higher one was found decided. The cursor remembers the highest such step, so a backlog needs no second scan, nor does a step that is one above the last.
In a run, the members of a group pass a step only once every shard has the run's verdict.

**Cost.** A waiting reader makes one more read of every shard for each step, unless the steps are consecutive.

**Tests.** `test_step_subscription_skips_complete_steps.py`, `test_step_subscription_skips_steps_of_a_late_shard.py` and `StepConservationTest.EveryStepIsDeliveredOrReported`.
