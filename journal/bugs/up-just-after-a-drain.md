# `up` failed just after a drain

Found by an independent tester (a model). With the node's file in `removed-nodes` deleted at once, `up` exited
with "it was drained" in 4 of 5 tries.

**Cause.** `drain` returned while the node was still exiting, and the node then wrote that file again.

**Fix.** `drain` waits up to 5 s for the node to exit. Waiting only for its record was not enough: it still had its directory locked.

**Cost.** That wait.

**Test.** `test_up_after_drain.py`.
