# A stopping node reported a shard as lost

`test_each_input_has_one_output_in_the_space_and_in_its_checkpoints` failed once: after a signal to all nodes, a poll raised `LostError` for a shard's voters.

**Cause.** A regression of the flush report. The logs show three nodes that stayed for the whole `failure_timeout` after the others had exited. They suspected the shard's
voters, but evidently not a majority of the controller's, so they kept trying to report until those suspicions counted as a loss.

**First fix, since reverted.** A node makes no further attempt once any group seems to lack a quorum.

**Cost.** A node whose first attempt fails during such an outage counts as crashed.

## A slow flush

That fix only shortened the node's stay. A flush that outlasted the voters by `failure_timeout` still gave the error, with its advice to run `rostrum recover`.

**Cause.** `IsRaftGroupLost` took the voters' silence for a loss, although the signal that stops the calling node may have stopped them too.

**Fix.** An exiting node takes no group for lost. Its calls end as unavailable at their timeouts. The flush itself needs no answer from a shard.

**Cost.** A client of a node whose last flush hangs does not learn of a real loss of a shard from that node. A node that has had no signal still reports stopped voters as a loss.

**Test.** `test_call_through_a_flushing_node_reports_no_lost_shard` raised `LostError` before. `LeaderClientTest.AnExitingNodeReportsNoLostShard` checks the rule in simulated time.

## The first fix lost a step

An independent tester (a model) showed what the first fix cost. A holder that rejoined during its last flush, while a shard lacked a quorum, ended its report without any attempt. It counted as crashed, and `begin_run` retired its step.

**Fix.** The first fix is reverted, because an exiting node now reports no lost shard however long it stays. One attempt for each incarnation would still have lost a report to a change of the controller's leader.

**Cost.** When all nodes get a signal, one that does not suspect the controller's voters exits up to `failure_timeout` later.

**Test.** Both tests of `FlushReportTest` fail with the first fix.
