# `up` succeeded although its node had failed

Found by an independent tester (a model). In a space that had grown by `rostrum node`, `up` exited with 0
while the node that it restarted had failed.

**Cause.** It waited for a number of nodes, which the added node made up.

**Fix.** Only the nodes of the placement count.

**Cost.** None.

**Test.** `tests/regressions/launch/test_up_in_grown_space.py`
