# Any negative timeout in C meant no limit

**Found by:** An independent tester (a model).

**Symptom:** `deadline - now` waited for ever once it was negative.

**Cause:** The conversion took every negative number for an absent one.

**Fix:** Only -1 means no limit, and the others are refused, as in Python.

**Cost:** Programs that passed another negative number must pass `ROSTRUM_NO_TIMEOUT`.

**Test:** `tests/regressions/clients/test_native_call_errors.py`.
