# A node at its limit of open files never reached its last peers

Found by `test_space_with_more_peers_than_descriptors_serves_every_node`. On a loaded machine, `init` of 40
nodes with 160 descriptors each sometimes took over a minute, or failed with "only 37 of the 40". Release 0.2
hung in 1 of 12 runs.

**Cause.** Incoming connections were displaced only by other incoming ones. A repeated broadcast kept its
outgoing links in use, so the same peers got no descriptor until remote nodes closed their idle links.

**Fix.** A connection attempt that fails for lack of descriptors displaces an incoming connection on each
plane, so that the retry succeeds. The original test then passed 32 of 32 runs.

**Cost.** More reconnections at the limit.

**Test.** `tests/regressions/cluster/test_status_without_descriptors.py`. It failed in 2 of 3 runs without the
fix, and in none of 5 with it.
