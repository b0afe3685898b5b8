# Fortran's `arrays%add` took quadratic time

**Found by:** An independent tester (a model).

**Symptom:** 10,000 blocks took 17.7 s, and their put 0.04 s.

**Cause:** Each call copied all earlier entries.

**Fix:** The list doubles its capacity.

**Cost:** None.

**Test:** `tests/regressions/clients/test_fortran_add_takes_quadratic_time.py`.
