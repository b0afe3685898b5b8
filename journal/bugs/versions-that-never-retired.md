# Some versions were never checked for retention

**Found by** independent testers (models).

**Symptom.** `min_age=0` retired nothing. `keep_steps` kept a version that committed below the floor, and the earlier version of a step that was put twice.

**Cause.** A commit did not check its own version, and the floor's sweep used an index that omits superseded versions.

**Fix.** The commit checks it, and superseded versions have an index of their own. It costs one check per put.

**Tests.** `ShardVersionsTest.ZeroMinAgeRetiresAVersionAtItsCommit`, `RunTraceTest.KeepStepsRetiresSupersededAndLateVersions`.
