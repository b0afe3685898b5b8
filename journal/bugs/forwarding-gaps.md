# Some messages did not cross a cut link

Found by an independent tester (a model). A node that reached only a follower that was itself cut from the
leader timed out. A version stayed under-protected if the leader was cut from its only possible target.

**Cause.** Nodes outside the group were tried only if no follower answered. Repair requests took only the
direct link, as did the notices of a recipe's sample and of a subscription's end.

**Fix.** From its third round, a call also goes through three other nodes. Notices take the route of the last
answered call. A repair request is also sent through a follower if its target does not answer a probe.

**Cost.** One probe for each repair request that lasts over 1 s. A notice is still lost if it is sent before
any call has found the route.

**Test.** `test_forwarding_beside_cut_follower.py`, `test_repair_across_cut_link.py` and
`LeaderClientTest.ANoticeTakesTheRouteOfTheLastCall`.
