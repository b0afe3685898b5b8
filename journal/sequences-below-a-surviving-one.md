# A surviving integer made rolled-back ones stale

Found by an independent tester (a model). A name put steps and sequences 1 to 5, then sequence 6 without a
step. After a rollback to step 2, the repeat of step 3 raised `StaleSequenceError`.

**Cause.** The rollback erased 3 to 5, but an integer had to exceed the name's highest, and 6 had survived.

**Fix.** A rollback records the lowest integer that it erased. From there upwards, an absent integer commits
once and in increasing order, until one exceeds the survivors. Erasing 6 too, as 0.2 did, would let it commit
twice.

**Cost.** One more stored field for a name with sequences and steps.

**Test.** `ShardRollbackTest.SequencesBelowOneWithoutAStepCommitAgainOnce`.
