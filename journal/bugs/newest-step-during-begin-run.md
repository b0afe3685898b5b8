# `get_step` reported an incomplete step while complete ones existed

Found by `soak_groups_and_steps.py`. After `retire_after_step`, `get_step(stream)` raised `NotFoundError` if it overlapped the next `begin_run`:
14 times in 34 rollbacks with three readers.

**Cause.** The node searches for the newest complete step, looks it up, and repeats both unless the same step has failed twice. The run's
record names the rolled-back step until `begin_run`, so the first lookup failed as retired. If `begin_run` finished between the second search and its lookup,
that lookup found no such step, and its error was final.

**Fix.** A lookup that finds no such step is also repeated if the run's record has changed since the search.

**Test.** `test_newest_step_during_begin_run.py`. It depends on timing only to fail: with a third of its rollbacks, it failed in 2 of 3 runs before. It passed 35 runs in a row afterwards.
