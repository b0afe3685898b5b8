# Released copies stayed resident while gets continued

**Found by:** An independent tester (a model).

**Symptom:** 462 MiB for 60 kB, 10 s after the release, with five gets a second.

**Cause:** Each release postponed the trim. Each released array of a dict likewise postponed the discarding of its pages.

**Fix:** Neither is postponed. The trim is skipped if the process has allocated those bytes again meanwhile, so a loop of large batches keeps its memory.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_released_copies_stay_resident_while_gets_continue.py`.
