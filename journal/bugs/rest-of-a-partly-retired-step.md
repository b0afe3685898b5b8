# A group retired the rest of a partly retired step

An independent tester (a model) found two cases. After one `retire`, a group retired the step's other versions unread, and reported nothing. And an idle member's poll, between the shards' parts of another member's
`ack`, retired a returned version that this `ack` was skipping as lost.

**Cause.** A poll took a partly retired step for an interrupted `ack`, and finished it. Under `until_consumed` it counted nothing, because it could not tell a consumed step from a retired one.

**Fix.** The rest stays, and the step is reported, unless another member holds its lease. Each shard records the run's steps of which a group has acknowledged a version. So a wholly retired step is
reported exactly if the group has not consumed it. That also ends the tester's third case, in which `retired_count` included the steps that another member had consumed.

**Cost.** The record takes up to 16 KiB for each group of a stream in each shard, and two lookups for each acknowledgement in a run.
It does not exist for imported runs, for those of earlier releases, or beyond 64 groups outside `until_consumed`; there `retired_count` is as before.

**Tests.** `test_retiring_one_version_silently_retires_its_step.py`, `test_idle_member_retires_a_version_that_another_skipped.py` and `test_retired_count_includes_consumed_steps.py`.
