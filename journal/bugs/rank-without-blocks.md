# A rank without blocks could not put its step

**Found by:** An independent tester (a model).

**Symptom:** `{"level1": []}` was refused with an error about a memoryview.

**Cause:** An empty list was not taken for a list of blocks.

**Fix:** It is one, and adds no array.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_rank_without_blocks_cannot_put_its_step.py`.
