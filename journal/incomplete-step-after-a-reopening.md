# A step completed after it had been delivered as incomplete

Found by an independent tester (a model). A stream was closed while one of two names had step 1, and a group acknowledged that version as `incomplete`.
After a reopening, the other name put the step, which arrived as data, and `begin_run` resumed from it.

**Cause.** The verdict followed from the closure alone, and ended with it.

**Fix.** The revision that makes a closed stream's steps final also stores the highest incomplete one. The run then refuses puts up to that step, until `begin_run`.
Accepting them as incomplete would have needed the same exception in every step search. Fencing the run would have stopped `keep_steps` too.

**Cost.** One stored field. A rank that lags at a closure cannot catch up in the same run, also if no consumer uses `complete_steps`. A put that is concurrent with `reopen_stream`, a few
milliseconds after the closure, can still precede that revision.

**Test.** `test_incomplete_step_after_a_reopening.py` failed before.
