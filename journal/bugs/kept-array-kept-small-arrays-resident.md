# One kept array kept a dict of small arrays resident

**Found by:** An independent tester (a model).

**Symptom:** 461 MiB were resident for 0.5 MB.

**Cause:** Arrays below 16 KiB were never released.

**Fix:** Adjacent ones are released together, in groups of 64 KiB.

**Rejected:** Copying every small array out. A get of 1,000 arrays of 12 kB took 7.2 to 12.6 ms instead of 3.0 to 4.0.

**Cost:** One allocation for each group.

**Test:** `tests/regressions/clients/test_one_kept_array_keeps_a_dict_of_small_arrays_resident.py`.
