# `get(out=)` overwrote fields outside `out`

**Found by:** An independent tester (a model).

**Symptom:** A get into `particles[["x", "z"]]` changed `y`.

**Cause:** The native client writes whole items, including the gaps of the dtype.

**Fix:** An output with gaps is received in a temporary array and copied by field. Refusing it was
rejected, because aligned structs have gaps too.

**Cost:** One more copy for an `out` whose dtype has gaps.

**Test:** `tests/regressions/clients/test_array_conversions.py`.
