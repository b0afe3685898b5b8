# Acknowledgements after a resumption were quadratic

Found by an independent tester (a model). 60,000 took 10 s of the node's time instead of 0.3 s.

**Cause.** All restored events had one sequence number, among which a removal searched linearly.

**Fix.** Each event keeps its own delivery id.

**Cost.** None.

**Test.** `test_acks_after_a_resumption_block_the_node.py`.
