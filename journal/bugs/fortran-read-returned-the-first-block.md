# Fortran's `object%read` returned only the first block

**Found by:** An independent tester (a model).

**Symptom:** For an array of three blocks, it returned one, with `rostrum_ok`.

**Cause:** It used `rostrum_find_array`, which finds the first array of a name.

**Fix:** It refuses a name that repeats, as `get` with `array=` does. C's function keeps its
documented result.

**Cost:** One pass over the object's names.

**Test:** `tests/regressions/clients/test_fortran_read_returns_only_the_first_block.py`.
