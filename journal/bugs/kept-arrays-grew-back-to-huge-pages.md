# Each kept number grew back to 2 MiB

**Found by:** An independent tester (a model).

**Symptom:** An idle process with 500 numbers grew from 4 to 130 MiB in 80 s.

**Cause:** The region kept `MADV_HUGEPAGE` after its pages were discarded, so khugepaged refilled them.

**Fix:** A few small arrays are copied out. A region gets `MADV_NOHUGEPAGE` before pages are discarded, and `MADV_HUGEPAGE` again when it is reused.

**Cost:** One `madvise` for each get of 2 MiB or more.

**Test:** `tests/regressions/clients/test_kept_numbers_grow_back_to_huge_pages.py`.
