# Keeping one array of each object failed after 21,779 objects

**Found by:** An independent tester (a model).

**Symptom:** Gets raised "reserve 4194304 bytes of address space".

**Cause:** The array owned its object's region, which takes three of 65,530 mappings.

**Fix:** Arrays below 16 KiB are copied out of a large dict, if they have at most 64 KiB together. Beyond 4,096 regions in use, copies come from the heap, whose mappings merge; that covers larger arrays and whole objects.

**Cost:** One more copy of the small arrays. Copies from the heap have no guard pages.

**Test:** `tests/regressions/clients/test_kept_small_arrays_exhaust_the_mappings.py`.
