# Forwarding failed across a cut between racks, and drops were not forwarded

Found by an independent tester (a model). With two racks cut from each other, one put in ten timed out. With one link to
the leader cut, a node never freed a retired copy, and its ninth put got backpressure.

**Causes.** A call tried one random follower at a time and remembered nothing. The leader sent drops only directly.

**Fixes.** A call tries all followers at once, and later calls start with the one that answered. After a failure, the
leader sends a holder's drops through the next voter.

**Cost.** The leader can receive a request once per follower. Repair requests still go directly.

**Tests.** `LeaderClientTest.RemembersTheOnlyFollowerThatReachesTheLeader`, `test_drops_across_cut_link.py`.
