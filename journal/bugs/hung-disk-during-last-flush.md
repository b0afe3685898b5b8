# A node in its last flush never reported a hung disk

Found by an independent tester (a model). After SIGTERM to a node with a hung disk, none of its replicas was repaired.

**Cause.** The node now waits for such a disk and stays a member, but it had stopped all offers.

**Fix.** It still reports a listed replica that is not intact. That creates no claim.

**Cost.** None.

**Test.** `ReplicaQuarantineTest.StoppingNodeReportsTheReplicasOnItsHungDisk`.
