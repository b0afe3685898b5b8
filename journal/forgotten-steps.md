# An old retired step counted as never published

**Found by** a code review, and reproduced by an independent tester (a model).

**Symptom.** After 300 unevenly spaced steps, a get of the first raised `NotFoundError` instead of `RetiredError`, and complete steps of
run 0 arrived as `incomplete`.

**Cause.** A name keeps 128 progressions of steps, and dropped the oldest.

**Fix.** The two oldest are merged into one that contains both, as far as they are below every recent step. The format is unchanged.

**What remains.** Bounded memory cannot describe an arbitrary set. A step within the summary that was never put reads as "retired, if it existed",
unless two live versions with consecutive numbers surround it. Old steps that were put out of order are still forgotten, because a get must be able to wait for their neighbours. The first fix counted every summarized step as published, and a tester showed
that `complete_steps` then delivered a step that one rank had omitted. The same check of live neighbours now applies there; if those have retired, it still does.

**Test.** `ShardRollbackTest.StepBeyondTheHistoryStaysPublished`.
