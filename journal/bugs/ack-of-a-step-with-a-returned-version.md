# A step's `ack` retired a returned version that nobody had read

Found by an independent tester (a model). A reader got `LostError` from `step.read`, the holder returned, and the reader
acknowledged the step in order to continue. The version retired.

**Cause.** Whether a version was skipped or consumed was decided by one lookup. For collective readers it was the node's lookup at the last
reader's `ack`, and for a shared group the one that delivered the step. Neither saw a loss that began later or ended earlier.

**Fix.** A `Step` keeps the names that were lost at its delivery or in a read, until a read of them succeeds. Collective readers report
those to the home shard's leader, which joins them for the reader that completes the step. They are acknowledged as skipped.

Skipping the whole step would have needed only a flag, but would have retained all its other versions for ever.

**Test.** `test_ack_of_a_step_with_a_returned_version.py`; four of its five groups failed before.
