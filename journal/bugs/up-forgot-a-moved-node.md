# `up` forgot a node that it had moved

Found by an independent tester (a model). After a move to the host of a drained or dead node, `up` did not restart the moved node, or
started a second one there.

**Cause.** `std::map::insert` kept the host's earlier entry.

**Fix.** `UpdateNodeNames` replaces it.

**Cost.** None.

**Test.** `tests/regressions/launch/test_up_forgets_a_node_that_it_moved.py`
