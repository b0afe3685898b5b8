# `commit` failed after the main thread had returned

**Found by:** An independent tester (a model).

**Symptom:** A training thread that was not joined got `RuntimeError`.

**Cause:** Acknowledgements used an executor, which refuses work then.

**Fix:** They are then sent one by one.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_dataset_faults.py`.
