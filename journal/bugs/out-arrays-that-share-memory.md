# A get into two arrays that share memory returned one value for both

**Found by:** An independent tester (a model).

**Symptom:** No error was raised.

**Cause:** Only the elements within one array were checked for overlap.

**Fix:** Overlapping arrays are read into buffers of their own, copied, and compared. A difference raises `InvalidArgumentError`.

**Rejected:** Refusing every overlap, which would break `out=model.state_dict()` with tied weights.

**Cost:** A few microseconds for each array of a dict `out`, and extra copies of the tied ones.

**Test:** `tests/regressions/clients/test_get_into_arrays_that_share_memory_returns_a_wrong_value.py`.
