# A get with `out` merged two blocks and skipped an array

**Found by:** An independent tester (a model).

**Symptom:** For a version with two blocks of `mass`, an `out` with `mass` and `charge` succeeded. `mass` had the last block, and `charge` its old values.

**Cause:** The binding compared the numbers of arrays, and looked up only the stored names.

**Fix:** Each array of `out` is bound at most once.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_get_into_named_arrays_merges_blocks_and_skips_an_array.py`.
