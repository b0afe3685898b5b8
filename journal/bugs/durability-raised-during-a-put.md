# A put waited 16 s after its stream became durable

Found by an independent tester (a model). It took 16.19 s in the simulator.

**Cause.** The coordinator resubmitted claims in memory until their leases expired.

**Fix.** It asks those targets to sync and claim again.

**Cost.** None.

**Test.** `NodeFaultTest.PutSyncsItsReplicasOnceItsStreamBecomesDurable`.
