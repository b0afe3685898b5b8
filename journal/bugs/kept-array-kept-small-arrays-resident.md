# One kept array kept a dict of small arrays resident

**Found by:** An independent tester (a model).

**Symptom:** 461 MiB were resident for 0.5 MB.

**Cause:** Arrays below 16 KiB were never released.

**Fix:** They are copied out, and their originals are freed with the next large array, or at once from 256 KiB.

**Cost:** One more copy of the small arrays.

**Test:** `tests/regressions/clients/test_one_kept_array_keeps_a_dict_of_small_arrays_resident.py`.
