# The simulator took an expired loss verdict for a settled one

Found by seed 3184 of `SystemSimulationTest`, at commit c3ffcdd. The fault was the checker's. The product lost nothing and gave no wrong answer.

**Symptom.** With `tolerated_failures=0`, a get after the repair failed as unavailable: "no source has a copy".

**Cause.** Restarts of both nodes had destroyed the only replicas of three versions, which the shard declared lost. A partition later made one
holder rejoin. That [expires the verdict](../expiring-loss-verdicts.md), since the holder may have brought its copy back, so lookups name the holder
until the next probe. The probe comes one `failure_timeout` after the shard last reassesses the version, and it renewed the verdict 0.45 s after the get.
Every get in the following 9 s answered *lost*.

`InvariantChecker` read the stored flag `is_lost`, which does not expire, and so ended the wait for repair too early. The simulated client
asks twice without a delay. The client library repeats until its timeout, so its get waits and then raises `LostError`, as P5 allows.

**Fix.** `DescribePendingRepair` also requires every expired verdict to be renewed. That adds a check: a verdict that is never renewed now fails the run.
Every get must still have a definite answer afterwards.

**Test.** `RegressionTest.RepairIsPendingUntilAnExpiredLossVerdictIsRenewed`.
