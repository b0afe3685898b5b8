# A node evicted intact RAM copies after its disk had failed

Found by an independent tester (a model). Further puts made 43 of 110 readable versions lost, with
`tolerated_failures=0`.

**Cause.** A copy counted as clean until its own slow check had failed.

**Fix.** No replica is evicted while the disk has failed. A copy whose file has had a failed sync is written again
before it is evicted.

**Cost.** The node has less RAM for puts a little earlier than before.

**Test.** `DiskFaultTest.ReplicasStayInMemoryWhileTheDiskHasFailed`,
`DiskFaultTest.ReplicaWhoseSyncFailedLeavesMemoryOnlyAfterARewrite`.
