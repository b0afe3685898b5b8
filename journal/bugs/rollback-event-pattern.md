# A rollback event omitted its pattern

Found by an independent tester (a model). The rollback of one rank's name made a consumer discard the other ranks' live
steps.

**Cause.** The event had only the stream and the step.

**Fix.** It has the pattern if that omits subscribed names. Putting the pattern in `name` needed no new field, but broke
programs that compare it with the stream.

**Cost.** A consumer must read `pattern` to keep the other names.

**Test.** `test_rollback_events.py`.
