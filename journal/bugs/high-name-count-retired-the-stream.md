# Too high a `name_count` retired the whole stream

Found by a code review, and reproduced by an independent tester (a model). With `name_count=3` and two ranks, a group received nothing, ended normally, and all 40 versions retired.

**Cause.** The closure made every step incomplete, and step subscriptions and `StreamDataset` acknowledged each incomplete step without a report.

**Fix.** They acknowledge an incomplete step only below a complete one, which shows that `name_count` can be reached, and never a lost version. A step subscription
reports it first, in `skipped_steps` and `incomplete_count`. See [the rule](../step-conservation.md).

**Cost.** A closed stream keeps its last, incomplete step until someone retires it. The same tester had reported that such a step stayed if other members held the lower ones.
It now always stays, and every member reports the skipped steps above another member's step before it ends.

**Tests.** `test_high_name_count_retires_the_whole_stream.py`, `test_incomplete_step_stays_after_the_group_has_ended.py` and `StepConservationTest`.
