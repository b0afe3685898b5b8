# `node-remove` hid a death from `rostrum run`

Found by an independent tester (a model). A script removed a writer's node as soon as it was dead, and the stage hung without a next run.

**Cause.** The supervisor polls the dead nodes, which omitted the drained ones. A removed node has the same flag.

**Fix.** Only a node that left by a drain is omitted. The map already tells them apart, because a removal clears the process id. A node that was removed before the run began is ignored like any dead one.

**Cost.** Each poll's reply names the removed nodes too.

**Test.** `test_run_watches_removed_node.py` failed before.
