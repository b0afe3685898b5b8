# ADIOS2's Write failed for good after a recovery

**Found by:** An independent tester (a model), in the change of `Open`.

**Symptom:** It reported unread steps, although the stream had no version.

**Cause:** The count included the version numbers that the recovery had skipped, which no step
reader acknowledges.

**Fix:** It counts only live versions. The rest of a partly acknowledged step still counts, because
a group that reads by name may not have read it.

**Cost:** None.

**Test:** `tests/adios2_engine/test_writer_restarts.py`,
`test_write_ignores_the_version_numbers_that_a_recovery_has_skipped`.
