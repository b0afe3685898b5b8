# An interrupted `ack` left part of a step retained

Found by an independent tester (a model), in the fix that stopped groups from acknowledging the rest of a partly retired step. A shard's leader failed, and the reader was killed while its `ack` waited for that shard.

**Cause.** Nothing finished the `ack` any more. The wrong guess was that only a failure of the reader's own node could interrupt it, in a very short window; the window is the whole failover.

**Fix.** An acknowledgement states whether it belongs to an `ack` of a whole step that skips no lost version, and shards record that with the step. A poll that finds such a record acknowledges the rest,
if exactly `name_count` names have put the step, so that the reader has received them all.

**Cost.** That count visits the stream's names. If it fails, or the run has had a rollback below the step, the step is reported and its rest stays.

**Tests.** `test_interrupted_ack_retains_part_of_a_step_forever.py` and `StepDeliveryTest.PollFinishesOnlyAnAckOfTheWholeStep`.
