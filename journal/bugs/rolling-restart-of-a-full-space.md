# A rolling restart stopped a full space from draining

Found by an independent tester (a model). Three nodes with disks of 40, 16 and 40 MiB were full, and each got SIGTERM and was started again in turn. In about a third of the runs, the
next stage's put was still refused after 75 s. It never was with equal disks. On another machine, I saw it in 2 of 60 runs.

**Cause.** A node that has just joined admits repairs as `kRestoration`, which leaves less than one object free, because it may replace a full node. So did
a node that had only restarted. The first two nodes took the third one's replicas that way while it verified its disk, and ended with 872 and 958 kB free for an output of 1 MiB.
The third then dropped its redundant copies, and nothing moves replicas back. The excess over `--disk`, which was suspected first, is not needed.

**Fix.** For 30 times `failure_timeout`, a node that rejoined with data uses `kRestoration` only for the versions that name it as a former holder, or name
none. Other nodes' replicas get the threshold of any repair.

**Rejected without being built.**

| Option | Reason |
| --- | --- |
| No time limit | A replacement that restarts during its restoration, or a node that returns with obsolete files, would never take the last replicas of a completely full node. |
| Only while the former holder is up again | A restart that takes longer than `failure_timeout` would still take the reserve. |

**Cost.** In those two cases, the last replicas of a completely full node are restored two minutes later, by default. A node that stays down
for longer, directly after the others have restarted, still counts as replaced by them, and its replicas can take their reserve.
`test_next_stage_can_put_while_the_last_node_stays_down` is the expected failure for that.

**Test.** `test_rolling_restart_of_full_space.py`, whose steps passed 120 times under load.
`FullSpaceRepairTest.RollingRestartLeavesTheReserveOfTheNextStage` fails without the fix for the first of its seeds, and
`RestartedNodeEventuallyRestoresTheReplicasOfADeadOne` checks the time limit.
