# A closed ADIOS2 reader left its variables in the IO

**Found by:** An independent tester (a model).

**Symptom:** Python's `Stream.write` reused such a variable, and wrote only its old count. A BP5
reader failed with "already defined".

**Cause:** `Close` only cleared the variables' engine pointers.

**Fix:** It removes them, except in place of SSC and DataMan, which keep theirs.

**Cost:** As with BP5, a handle is invalid after `Close`.

**Test:** `tests/adios2_engine/test_metadata.py`, `test_closed_reader_leaves_no_variable`.
