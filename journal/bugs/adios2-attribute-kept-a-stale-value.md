# An ADIOS2 attribute kept its first value

**Found by:** An independent tester (a model).

**Symptom:** All ranks defined an attribute, and only rank 0 updated it. Readers never saw an
update.

**Cause:** The highest rank's copy counted, even if it was older.

**Fix:** Each record has the step of its last change, and the latest counts. Preferring rank 0 would
fail when another rank updates.

**Cost:** The metadata has format 2, which the engine of release 0.4 refuses. Format 1 stays
readable.

**Test:** `tests/adios2_engine/test_metadata.py`, `test_latest_change_of_an_attribute_counts`.
