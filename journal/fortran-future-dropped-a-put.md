# A reused Fortran future dropped a put

**Found by:** An independent tester (a model).

**Symptom:** After a repeated `sequence`, the next call returned `already_exists`, and its own step
was missing.

**Cause:** The put started only if the future's previous put had succeeded.

**Fix:** It always starts. The status is the previous put's error, unless the start fails.

**Cost:** A program that repeats the call after the previous put's error now puts twice, unless it
passes `sequence`.

**Test:** `tests/regressions/clients/test_native_call_errors.py`.
