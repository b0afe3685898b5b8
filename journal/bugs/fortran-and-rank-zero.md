# Fortran could not read a number

**Found by:** An independent tester (a model).

**Symptom:** Every read of a Python number failed for its shape.

**Cause:** A number has rank 0, and the module has ranks 1 to 7.

**Fix:** An output of one element and rank 1 can receive it.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_native_call_errors.py`.
