# A pending step cost a slow rank its reserve

**Found by** an independent tester (a model), in the [first fix of lagging names](lagging-names.md).

**Symptom.** A slow rank put a diagnostic at every step and its field at every second step. In a full space, the diagnostic got backpressure
until its timeout. Also, a stream with `keep_steps` and no group filled 93% of a space, and the next stage's output was refused.

**Cause.** A name with a version above the newest complete step never lagged, but a step that the other names omit never completes. Without a group,
every other name lagged, even in lockstep.

**Fix.** A name lags again if a group has acknowledged all its versions. Unless the stream has exactly one group, the node then asks all shards
for its highest step, and excludes a name that has it; with several groups, only if that step is incomplete. Without that exception, a group that
acknowledges on arrival gives the fastest rank the reserve.

**Cost.** During a capacity shortage, such a put makes two more reads, and then one of every shard.

**Tests.** `test_slow_rank_puts_one_name_more_often` and `test_run_without_a_slow_rank_leaves_the_next_stages_reserve`.
[A later fix](lowest-step-that-can-complete.md) replaced the comparison.
