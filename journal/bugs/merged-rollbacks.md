# Rollbacks of other names caused rollback events

**Found by** an independent tester (a model).

**Symptom.** After 1,025 ranks had each rolled back their own name, a subscription to other names received rollback events.

**Cause.** Beyond 1,024 rollbacks, the oldest two became one for the whole stream.

**Fix.** Old rollbacks merge only if they have the same pattern, and each pattern's newest one stays exact.

**Cost.** A stream keeps up to two old rollbacks per pattern, which count toward the shard's memory. At 32,768, the first fix merged
as before, so consumers of other names discarded valid data. A new pattern is now refused there, unless it is `STREAM/*`.

**Test.** `ShardRollbackTest.OldRollbacksAreMergedOnlyWithinTheirPattern` and `PatternBeyondTheLimitIsRefusedInsteadOfMerged`.

**After an import.** A code review found that an archive dropped `merged_revision`. A merged rollback then applied its lowest step to a name that had
put between its parts, and that put's sequence committed twice. Restoring the revision would have disabled the exact rollbacks below it, because
imported ones have no log times either. Each merged rollback now has a flag. Earlier archives lack it.
`test_imported_merged_rollback_spares_a_later_sequence` failed before.
