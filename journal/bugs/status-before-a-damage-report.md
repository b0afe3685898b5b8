# `status` counted replicas that their node knew to be damaged

Found by `test_deleted_spill_files_are_repaired_without_a_read`, which failed once on a loaded machine. `status` showed a node's disk error and no
under-protected version. The test then killed the other holder, and the version was lost.

**Cause.** The node had found the damage, but its report had not committed in the shard. `survivable_failures` was 0 meanwhile, but the version counts were
wrong. Nodes and shards were also asked at the same time, so a shard could answer before the commit and the node after it. Then `survivable_failures` was wrong too.

**Fix.** If a node has a disk error, `status` waits until that node has reported its copies, and then asks the shards again.

**Cost.** Only with a disk error: one more round of requests, and a wait of up to a quarter of `failure_timeout`. If the report takes longer,
only `survivable_failures` shows it.

**Test.** `test_status_before_damage_report.py` slows the logs' writes. It failed without the fix. The older test is unchanged.

## A second way

That test failed in 8 of 240 repetitions under load, for three reasons. One is a [slow election](split-votes-on-slow-disks.md).

**The same wrong status.** In 2 of 144 repetitions the file was deleted before the node had written its header, which follows the put. `status` showed the write error,
but nothing checked the copy until the next probe of the disk, up to 3 s later. The test killed the other holder, and the version was unreadable.
A failed header write now starts a verification of its copy, and `status` and `drain` wait for running verifications. It costs one read of that copy.
`ReplicaQuarantineTest.CopyWhoseHeaderCannotBeWrittenIsVerifiedAtOnce` fails without it.

**The test was wrong.** It kept the logs at 300 bytes per second after the kill. If the killed node led the shard, the map changes and voter replacements that follow filled
that rate for 10 to 20 s, and the last get, with its timeout of 20 s, waited behind them. The limit now ends after the kill, when a wrong status has already cost the version.
The timeout is unchanged.

An independent tester (a model) checked that. Without the first fix, the changed test failed in 16 of 16 runs. It also found that the limit can do more harm:
the preallocation of a new voter's log takes 218 s at that rate, and blocks the node's other logs.
