# An omitted old step counted as published

Found by an independent tester (a model). With `complete_steps`, a step of run 0 that one name had omitted
arrived as data once that name had retired over 256 unevenly spaced steps. An old step that was put out of
order read as not found.

**Cause.** The [first fix](forgotten-steps.md) merged the runs beyond 128 into one range, and `begin_run` took
every step of that range for published.

**Fix.** `OldSteps` packs those runs as varints, exactly and in any order, in up to 4 KiB per name. Beyond
that it keeps only the range that it has forgotten. A get in that range says that the step may not have
existed. The first `begin_run` fails, and retires nothing, if the completeness of a live step depends on it.
Neither guess is safe: data could stem from an abandoned step, and a consumer acknowledges an `incomplete`
event unread.

**Cost.** Up to 4 KiB more for a name with over 256 uneven steps, and twice that after a rollback. The first
`begin_run` can fail while versions that are thousands of steps old are unconsumed.

**Test.** `test_omitted_step_beyond_the_history.py`, `OldStepsThatWerePutOutOfOrderStayExact`,
`ForgottenStepIsReportedAsSuch`, `FirstRunIsRefusedWhileAForgottenStepIsLive`.

**After a restore.** A code review found that a retired step which 0.2 had forgotten read as not found. The restore puts the live versions first, and over 128 runs of them left
`OldSteps` in the row. The archive's history had none, so those stayed, and beside them a full history no longer means that lower steps are forgotten. The history now replaces them.
A space that an earlier build restored keeps the fault until its stream is deleted. `ImportKeepsTheStepsThatTheSecondReleaseForgot` failed before.
