# The batch iterator ended after an error

**Found by:** An independent tester (a model).

**Symptom:** After a transient `LostError`, `next` raised `StopIteration` with the stream open.

**Cause:** An exception ends a generator for good.

**Fix:** The iterator creates the generator again, which plans the same samples. Under DDP, all
ranks raise, so that they stay in step.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_dataset_faults.py`.
