# `status` counted replicas that their node knew to be damaged

Found by `test_deleted_spill_files_are_repaired_without_a_read`, which failed once on a loaded machine. `status` showed a node's disk error and no
under-protected version. The test then killed the other holder, and the version was lost.

**Cause.** The node had found the damage, but its report had not committed in the shard. `survivable_failures` was 0 meanwhile, but the version counts were
wrong. Nodes and shards were also asked at the same time, so a shard could answer before the commit and the node after it. Then `survivable_failures` was wrong too.

**Fix.** If a node has a disk error, `status` waits until that node has reported its copies, and then asks the shards again.

**Cost.** Only with a disk error: one more round of requests, and a wait of up to a quarter of `failure_timeout`. If the report takes longer,
only `survivable_failures` shows it.

**Test.** `test_status_before_damage_report.py` slows the logs' writes. It failed without the fix. The older test is unchanged.
