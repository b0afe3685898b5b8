# A stopping node reported a shard as lost

`test_each_input_has_one_output_in_the_space_and_in_its_checkpoints` failed once: after a signal to all nodes, a poll raised `LostError` for a shard's voters.

**Cause.** A regression of the flush report. The logs show three nodes that stayed for the whole `failure_timeout` after the others had exited. They suspected the shard's
voters, but evidently not a majority of the controller's, so they kept trying to report until those suspicions counted as a loss.

**Fix.** A node makes no further attempt once any group seems to lack a quorum.

**Cost.** A node whose first attempt fails during such an outage counts as crashed. A flush that itself takes longer than `failure_timeout` can still give this error.

**Test.** Only that fault test, which is unchanged and seldom shows it. No tester has tried the fix.
