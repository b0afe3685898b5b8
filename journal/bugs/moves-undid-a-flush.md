# Rebalancing replaced flushed replicas with replicas in RAM

Found by reading the code after an unexplained failure of `test_flushed_versions_survive_a_crash_after_a_resume`. That test's holder
stayed at 168 of its 192 MB in every measured run, so this may not be its cause.

**Cause.** A move asked for the stream's durability. A node that resumed above its limit moved flushed replicas into the RAM of
other nodes and deleted its own, so a crash of all nodes lost versions that `down` had saved.

**Fix.** The target syncs a replica that its source had synced or found on disk. Two moves keep the stream's durability, because
they must not wait for disk space: one that makes room for a repair, and one to a node with more RAM than disk.

**Cost.** One sync for each such move.

**Test.** `ResumeSimulationTest.MovedVersionsSurviveLaterCrashes`. All six seeds fail without the fix.
