# A member reported a step that its group had consumed

Found by an independent tester (a model), in the new reports of skipped steps. A shard's leader failed during one member's `ack`, and another member listed the step as retired.

**Cause.** The report relied on a query of the step's lease. A new leader has no leases, and gave no grace period to a member that had taken none. Nor was the step read again after the query.

**Fix.** Every query respects the grace period, and the step is looked up again before its report.

**Cost.** A partly retired step delays a member by up to three suspicion timeouts after a change of leader.

**Test.** `test_consumed_step_is_reported_as_retired.py`.
