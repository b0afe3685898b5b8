# A nack had no effect after a resumption or a move

Found by an independent tester (a model). After a pause, an eviction, a failed node or a late claim, `nack` returned normally and
the task never came again.

**Cause.** The node dropped a nack that matched none of its deliveries. It forgot those of a name that had moved, and the leader
restored them late, or with the next delivery's count.

**Fix.** The client sends its held events at each resumption, and repeats a nack until the event is withdrawn. The node keeps the
events of a name that has moved.

**Cost.** See [the design](../held-event-table.md).

**Test.** `test_nacked_task_is_never_delivered_again.py`, `test_nack_is_ignored_after_a_member_resumes.py`,
`test_nack_is_ignored_after_a_task_has_returned.py`, `test_nack_is_ignored_after_a_late_claim.py`.
