# A narrow rollback made a complete step incomplete

The journal had admitted it, and an independent tester (a model) reproduced it. After a rollback of `field/rank/*` with 4,000 names in a shard, a step arrived as `incomplete`.

**Cause.** Beyond its bound, the log entry replaced a pending step's count by that of its live versions. That drops the retired versions of the names outside the pattern.

**Fix.** A stream with a run refuses a wildcard narrower than `STREAM/*`; the run could not repeat those steps anyway. A rollback of `STREAM/*` had the same fault for the name `STREAM`, and now keeps its count. One of a single name never falls back.

**Cost.** A program that used such a pattern in a run must roll back each name, or the stream.

**Test.** `test_narrow_rollback_makes_a_complete_step_incomplete.py`.
