# A surviving integer made rolled-back ones stale

Found by an independent tester (a model). A name put steps and sequences 1 to 5, then sequence 6 without a
step. After a rollback to step 2, the repeat of step 3 raised `StaleSequenceError`.

**Cause.** The rollback erased 3 to 5, but an integer had to exceed the name's highest, and 6 had survived.

**Fix.** A rollback records the lowest integer that it erased. From there upwards, an absent integer commits
once and in increasing order, until one exceeds the survivors. Erasing 6 too, as 0.2 did, would let it commit
twice.

**Cost.** One more stored field for a name with sequences and steps.

**Test.** `ShardRollbackTest.SequencesBelowOneWithoutAStepCommitAgainOnce`.

## Beyond the recorded steps

Found by a code review. After a rollback across over 256 uneven integers of retired versions, the first repeat erases every integer from its own upwards, because their steps
are unknown. That also erased one without a step, which then committed twice. If that one was the last live version, nothing was erased, and the repeats were stale,
or passed for committed if the integers were evenly spaced. An integer whose step was put out of order had the same faults.

**Fix.** `RetainedSequences` has the integers without a step in a history of their own, which no rollback changes. It also has two bounds for what remains unknown.
Below the first, an erased integer commits only with a step above the rollback's, since it would have survived with any other. Below the second, an integer that could not be erased is
stale for such a step, instead of passing for committed. Refusing all repeats below the highest integer without a step needs no history, but fails every restart of such a stage.

**Cost.** Up to 3 KiB for a name that has both steps and integers without one. New `ShardRules`, so that earlier entries replay unchanged. An integer that survived beyond the
recorded steps still commits again if its repeat has another step, above the rollback's: bounded memory cannot tell that from a rolled-back one.

**Test.** `test_sequence_without_a_step_survives_a_long_rollback`, `SequenceWithoutAStepSurvivesARollbackBeyondTheHistory` and
`RandomRepeatsNeitherCommitTwiceNorPassForCommitted`. All failed before. `test_surviving_sequence_is_refused_with_a_higher_step` shows
the remaining case. With 40 steps instead of 400, the repeat is refused.

### Integers that equal their steps

**Fix, of a part.** If every tracked integer equals its step, the rollback erases from its own step upwards, instead of trusting the first repeat. The two bounds above
still apply, so a name whose older integers differed from their steps gets `StaleSequenceError` for some repeats, and no new wrong answer. It stores nothing, and has new `ShardRules`.

**What remains.** With any other numbering, such as a counter, the repeat still commits, if the version of the rollback's step has retired too. An exact answer needs the number of puts up to every uneven step, so memory that grows with the name's
age. Refusing every integer that may have survived was rejected by reasoning: it also refuses the rolled-back ones, which `RandomRepeatsNeitherCommitTwiceNorPassForCommitted` requires to commit.

**Test.** That Python test, with offset 0, failed before, and is an expected failure with offset 1. `SurvivingStepIsRefusedAsTheSequenceOfAnyStep` has random steps.

## A spared put that retires

An independent tester (a model) suspected this. A rollback spares a put that commits after its call began, but reaches the name's history only at the next put, and knows the spared
ones from the live versions. One that had retired meanwhile lost its sequence, which then committed twice. Its retirement now applies the rollback first. `ExemptPutKeepsItsSequenceAfterItRetires` failed before.

That missed a version which retires before the shard has the rollback's record, as under `keep_last`, or after a later `begin_run`. It needed no fault, only a `retire_after_step`
that times out: under `keep_last=1`, 28 of 60 streams committed a sequence twice.

**Fix.** The [hold](pending-rollbacks.md) that delays a spared version's event now also delays a put with a sequence, which then commits after the rollback. If the hold has expired,
the leader counts the put, and the home shard aborts the rollback. A caller that still waits repeats its request with the first log times, so it still spares that put.
For a put that is concurrent with the call, a retirement in a later run now applies the rollback too, under new `ShardRules`.

**Rejected by reasoning.** Treating such a put like an admitted event needs no counter. But of two ranks that roll back the same pattern, the slower would then begin again,
and retire the faster one's next put. Storing the time of the call with each progression delays nothing, but changes snapshots, archives and reclaimed rows, and adds a progression per rollback.

**Cost.** Such a put waits for the rollback, or about 1 s after a call that fails early, and longer if that call had been repeated. If a shard is lost between the rollback's two revisions, it waits until
that shard returns or is recovered. One more field in `ShardClock`, which is not stored. A put that commits while the call is still running, and retires before the record applies, counts as rolled back.

**Test.** `test_sequences_of_spared_puts.py`, `SparedPutKeepsItsSequenceIfItRetiresInTheNextRun` and the two `LateRollbackTest.PutWithASequence*`.

## The fix stalled concurrent rollbacks

An independent tester (a model) had 128 ranks each call `retire_after_step("field/*", 1)`, 1 ms apart, and then put with sequences. The slowest call took 45 s instead of 1.1 s.

**Cause.** Calls of one scope share a hold, which the first rollback ends. That rank's next put then aborted every queued call, each after two revisions, and each retry doubled the hold.

**Fix.** A caller that still waits repeats its request with the same log times, so the abort only established that it was still waiting. The request now carries the rest of its timeout,
and the shard's leader measures the time between its two clock reads. Puts that another call's rollback has released are counted separately, and abort only a call whose timeout may have passed.
So do the puts that follow the shared hold, which ends regardless of the queue. A put that outlasts a hold of its own scope still aborts the call, because its caller may have been interrupted.

| Slowest rollback, 3 nodes and 4 shards, alternating runs on a loaded machine | Before the first fix (8ba5498) | Now |
| --- | --- | --- |
| 128 ranks | 1.05 s, 0.77 s | 0.82 s, 0.78 s |
| 512 ranks | 6.65 s, 5.56 s | 3.79 s, 3.36 s |

**Rejected by reasoning.** Ignoring the released puts restores the wrong answer for a rank that times out while another succeeds. Keeping the hold until the queue is empty delays each put by the whole queue.

**Still open.** With a matching subscriber, the released events abort the queued calls, as they did before the first fix. With 128 ranks and `timeout=25`, 8ba5498 took 23 s in one run and 35 calls timed out in another;
this change took 22 s, and 37 timed out. Puts with a sequence now wait in that stall too: a rank's ten puts took up to 18 s instead of 0.4 s. Two variants were built and dropped: a hold of puts that retries
do not lengthen (23 and 28 calls timed out), and one that only a call's first read begins (39 and 43). Those runs did not measure the puts separately.

**Cost.** Three more fields in `ShardClock`. A call that is interrupted or killed counts as running until its timeout, if a concurrent call of the same scope has ended its hold or it had the shared one.

**Test.** `test_concurrent_rollbacks.py`, and `PutAfterAConcurrentRollbackAbortsOnlyATimedOutCall` in simulated time.
