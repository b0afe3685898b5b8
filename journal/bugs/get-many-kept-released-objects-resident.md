# The small objects of `get_many` stayed resident

**Found by:** An independent tester (a model).

**Symptom:** 468 MiB for 5 MB that were still held.

**Cause:** Their allocation bypassed the counter that triggers `malloc_trim`.

**Fix:** They use the same allocator as a get, which now aligns by padding, as they did.

**Cost:** A second small allocation and two atomic additions for each object.

**Test:** `tests/regressions/clients/test_get_many_keeps_released_objects_resident.py`.
