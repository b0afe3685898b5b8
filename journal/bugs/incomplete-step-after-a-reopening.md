# A step completed after it had been delivered as incomplete

Found by an independent tester (a model). A stream was closed while one of two names had step 1, and a group acknowledged that version as `incomplete`.
After a reopening, the other name put the step, which arrived as data, and `begin_run` resumed from it.

**Cause.** The verdict followed from the closure alone, and ended with it.

**Fix.** The revision that makes a closed stream's steps final also stores the highest incomplete one. The run then refuses puts up to that step, until `begin_run`.
Accepting them as incomplete would have needed the same exception in every step search. Fencing the run would have stopped `keep_steps` too.

**Cost.** One stored field. A rank that lags at a closure cannot catch up in the same run, also if no consumer uses `complete_steps`. A put that is concurrent with `reopen_stream`, a few
milliseconds after the closure, can still precede that revision.

**Test.** `test_incomplete_step_after_a_reopening.py` failed before.

## Finality belongs to one closure

A second tester (a model) delayed the home shard's updates by cutting a link between two leaders. A delayed report then counted puts after a reopening as abandoned, which was a
regression of the fix above. An older fault had the same cause: `is_final` of the first closure still held at the second, so a complete step arrived as `incomplete`, and its acknowledgement retired it unread.

**Fix.** The map stores the epoch of each closure. A record is final only if every shard reported within that closure, and only while the shard's map still has it.

**Cost.** One field in the map and one in the record.

**Test.** `test_closures_across_a_cut_link.py`, reduced from the tester's script. Its first case failed before both fixes, and the tester's second between them.

## The refusal precedes the verdict

One shard could deliver `incomplete` while another still lacked the final record. After a reopening, that one accepted the missing put, and `begin_run` resumed from the step.
A link between two leaders that is cut after a shard's report delayed the record enough. Without a fault, 260 closures did not show it.

**Fix.** One revision stores the highest incomplete step, and only the next one is final. Every shard has then applied the first, and has reported again within the same closure.

**Cost.** One more revision for a closure that leaves a step incomplete, which delays those events by about 5 ms.

**Test.** `test_step_that_arrived_as_incomplete_does_not_complete` hit this interval only in some runs. `ClosureTest.LinkCutAtAnyTimeLetsNoIncompleteStepComplete` varies the time of the cut.

## An imported closure

A code review found that an import kept `is_final` with the exporting space's epoch. If the home shard's update is delayed until a closure here has the same epoch,
a step that was completed meanwhile arrives as `incomplete`. This was reproduced only on one shard's state, not with nodes.

**Fix.** An imported record is not final, under new `ShardRules`. The home shard decides that again, as it did for any other epoch, so there is no cost.

**Test.** `ImportedRecordIsNotFinalForAClosureWithTheSameEpoch` failed before.
