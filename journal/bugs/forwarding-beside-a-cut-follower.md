# One useless follower stops the forwarding through other nodes

Found by an independent tester (a model). A node reached only one voter of a shard, which was itself cut from
the leader. Its puts timed out although other nodes reached both.

**Cause.** By reading, `LeaderCall` samples other nodes only if no follower has answered.

**Fix.** Not attempted; it needs more cut links than the space tolerates.

**Cost.** None.

**Test.** `tests/regressions/cluster/test_forwarding_beside_cut_follower.py`, an expected failure.
