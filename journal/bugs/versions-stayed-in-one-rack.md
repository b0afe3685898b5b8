# Versions stayed in one rack

Found by a code review, and known before as a limit. With two racks, whose failure domain is the node, a version that was put or repaired while the other rack was suspect kept both replicas in one rack for good.
If that rack paused and returned with its copies, they were dropped as surplus, and all 40 versions of the test ended in one rack.

**Cause.** Spreading over racks was a preference at placement only. A shard's map had no racks, so `FindSurplusReplica` dropped the newest replica.

**Fix.** Map updates carry each node's rack, and a replica that shares its rack is dropped first. Entries of earlier rules replay as before. `RackBalancer` scans a shard's versions in the background, and moves
a replica with the request of a rebalancing move, which a nearly full node refuses.

**Not chosen.** A health state for such versions would have put them in the repair queue, but also in every counter, and in what a drain or `down` waits for.

**Cost.** In a space with several racks and a smaller failure domain, a busy shard's leader visits all its versions every five failure timeouts, in slices. Nothing is added to a put. Until the move, the version does not survive its rack.

**Tests.** `RackSurplusTest`, `RackSpreadTest.VersionLeavesItsRackOnceTheOtherIsNoLongerSuspect` and `test_returning_rack_loses_its_replicas.py`.
