# `get_step` found no step beside fast retention

Found by an independent tester (a model). Without a run, with `keep_last=3` and one late shard, `get_step` raised `NotFoundError` although a step was complete throughout.

**Cause.** It summed answers of different times. `find_complete_step` had had the same fault.

**Fix.** It uses that search, which adds the retirements since its start. Lost versions count, so that it does not fall back to an older step.

**Cost.** Without a run, the newest step takes one more round through the home shard, which concurrent callers share.

**Test.** `test_newest_step_is_not_found_beside_retention.py`.
