# One producer left its own rack empty

Found by an independent tester (a model). On 12 nodes in 3 racks, one host's stream got backpressure at 66%, so a
checkpoint at 70% did not restore.

**Cause.** Targets came from other domains until all of those had refused, even for a put without a local replica.

**Fix.** Such a put also draws nodes of the local domain, and takes one that is less loaded than the chosen peer.

**Cost.** A full node also connects to the nodes of its domain.

**Test.** `ReplicaPlacerTest.UsesItsOwnRackForAnObjectWithoutALocalReplica`.
