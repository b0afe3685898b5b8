# Repair replaced flushed copies after a crash of all nodes

Found by repeating a crash of all nodes under disk stalls. After the second crash, 3 of 1,500 versions were lost, although
`down` had flushed them and no disk had failed. A replay of the shard's log showed the cause.

**Cause.** A restarted shard has the map from before the crash, in the running phase, until its leader commits an update. Two
successive leaders each repaired an under-protected version in that interval. The two new replicas were in RAM, and made the
holder's unverified copy on disk surplus, so the holder deleted it.

**Fix.** Repair, regeneration and loss detection wait while the leader's node knows a later phase than its shard.

**Cost.** One log entry's delay after a change of the phase.

**Test.** `RepairTest.NoRepairStartsWhileTheShardHasNotAppliedAColdStart`.
