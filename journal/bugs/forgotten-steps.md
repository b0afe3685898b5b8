# An old retired step counted as never published

**Found by** a code review, and reproduced by an independent tester (a model).

**Symptom.** After 300 unevenly spaced steps, a get of the first raised `NotFoundError` instead of `RetiredError`, and complete steps of
run 0 arrived as `incomplete`.

**Cause.** A name keeps 128 progressions of steps, and dropped the oldest.

**Fix.** The two oldest are merged into one that contains both, as far as they are below every recent step. The format is unchanged.

That summary also contained steps that were never put, and [has been replaced](exact-old-steps.md).

**Test.** `ShardRollbackTest.StepBeyondTheHistoryStaysPublished`.
