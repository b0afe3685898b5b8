# A byte-swapped bfloat16 array was stored as other values

**Found by:** An independent tester (a model).

**Symptom:** 1 was read as -5.8e-39.

**Cause:** The stored name of an extension type has no byte order.

**Fix:** Such a dtype is refused.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_array_conversions.py`, which needs `ml_dtypes`.
