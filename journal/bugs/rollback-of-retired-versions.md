# A rollback saw only live versions

**Found by** independent testers (models). A version that a group had consumed has no row, so a rollback undid nothing for it.

| Symptom | Fix | Test in `ShardRollbackTest` |
| --- | --- | --- |
| Consumed versions of abandoned steps counted for `keep_last`, which then retired the resume step. | A name records the step of each version that retires above its lowest live one. Retirement in order records nothing. | `KeepLastIgnoresConsumedVersionsOfRolledBackSteps` |
| Their sequences still "already existed", so the repeats were dropped. | A name records the steps of its sequences as progressions. Its first put after a rollback forgets those above the rollback's step. | `SequencesOfRetiredVersionsCommitAgainOnce`, `SkippedSequenceIsStale` |
| The earlier workaround for `sequence=step` fired for ever after one rollback, and sequences committed twice. | It now applies only to entries of earlier releases. | `SequencesAfterARollbackCommitOnce` |
| A deep rollback emptied the bounded history, and an old sequence committed twice. | The name keeps the number below which it cannot check. | `RollbackBeyondTheSequenceHistoryAcceptsOnlyTheRepeats` |
| Within a run, such a version still completed its step, and its repeat "already existed". | The rollback lowers the count, and the repeat is invalid. Accepting it would break the rule that a name's steps increase within a run, on which the counts rest. | `RetiredVersionLeavesThePendingCountOnce` |

**Rejected by reasoning.** Visiting every name at the rollback would include the reclaimed ones, of which there can be 100 million.
Forgetting all sequences from the next put's upwards needs no state, but misses event sequences and skipped steps. It remains the
fallback for integers that the progressions no longer cover, or that an earlier release committed.

**Cost.** A name whose puts have both a sequence and a step keeps 48 bytes per progression, at most 128 of them. Beyond 256
versions that retired out of order, `keep_last` can retain too much after a rollback.

**Faults of the first fix,** which an independent tester (a model) found. The fallback ran only at the name's first put, so a put without a sequence disabled it; the rollback's step
now stays pending. Lowering the counts visited every name in one log entry, which took 1.2 s for 600,000 names. After about 4,000 names it now
counts the live versions instead, which is exact for a whole stream and otherwise errs toward an incomplete step.

**What remains.** An integer that committed without a step survives a rollback, so the lower ones stay stale.

## After a restore or import

An independent tester (a model) had a group consume one name's version of a pending step, restored the stream, and rolled that step back. The other name's put then completed it:
it arrived as data, and `begin_run` raised `RetiredError` instead of making a first start.

**Cause.** The restore gave the counts of retired versions to the home shard, but a shard subtracts only those of its own names.

**Fix.** The restore finds the names of those counts in the archived step histories, with the function that the rollback uses. Resetting the counts to the live versions would be exact only for a whole stream.

**Cost.** If a pending step has a retired version, the restoring process decodes the stream's histories once more. A space that an earlier build restored keeps the wrong counts until its next `begin_run`.

**Test.** `test_rollback_of_a_restored_step.py`, from the tester's script, failed before.
