# An archive of 0.1 repeated `event.sequence`

**Found by** an independent tester (a model).

**Symptom.** A stream was imported from an archive of 0.1, extended, deleted, imported and extended again. The second new version had the
sequence of the first, so its output was dropped as a duplicate.

**Cause.** The import advanced the name past its retired versions before the first put, and the archive has no origins. The name therefore
never got one.

**Fix.** The skipped versions are recorded as imported, so the next put takes a new origin. It costs one map entry per such name.

**Test.** `ShardSequencesTest.ImportWithoutOriginsGivesEachIncarnationItsOwn`.
