# Complete steps with their own names were declared incomplete

Found by an independent tester (a model). With names such as `field/STEP/RANK`, 5% to 23% of the steps never arrived, and retired unread.

**Cause.** When a step completed, the home shard took the counts of lower steps as final. That needs the same names in every step. Otherwise a lower step can commit
in a shard that has already answered, or, with `put_async`, after the higher one.

**Fix.** The record that completes a step leaves the lower ones pending, and shards refuse their puts. The next revision recounts them, and lists the complete ones.
So that asynchronous puts are not refused, a client's put of a new name waits for its running puts of lower steps (`StepOrder`).

**Rejected.** A recount alone misses the commits before the record applies. A revision that only refuses puts, before each completion, would double the log entries and the latency of every step.
Making every put wait, not only that of a new name, would end the pipelining of a client with several ranks' names.

**Cost.** One more revision if a step was passed. Each put in a run updates two small sets in the client. With a name per step, `put_async` overlaps only one step's puts. A put below a complete step now fails.

**Tests.** `test_group_retires_complete_steps_with_a_name_per_step.py`, `StepConservationTest` and `ShardRunsTest.PassedStepRefusesPutsAndStaysPendingUntilItsRecount`.
