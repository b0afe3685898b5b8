# A step search counted a name twice, or not at all

Found by an independent tester (a model). While 8,000 names of one shard put a step again, about 1% of the calls of `find_complete_step` returned that step although one name lacked it.
Others missed a step that was complete throughout.

**Cause.** `StepCounter` yielded within a step's list of versions, and resumed at a version id. A repeated put replaces its name's id, which could cross that position in either direction.

**Fix.** A slice ends only between two steps. Counting by name is right too, but visits every name of the stream. Restarting a changed step might never finish beside busy producers.

**Cost.** A shard's leader assesses all its versions of one step without a yield, so that pause grows with the names per shard.

**Test.** `ShardRunsTest.NameThatRepeatsItsStepBetweenSlicesCountsOnce`, which failed before.

**The measured cost.** An independent tester (a model) found that a step with 300,000 names in one shard now blocks its leader for 20 to 30 ms, above the limit of 10 ms.
The wrong count was worse, so the fix stays. `ShardRunsTest.OnlyStepOfAStreamIsAssessedInSlices` expects that failure.
