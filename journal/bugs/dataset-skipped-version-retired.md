# `skip_lost` retired a version that had returned

**Found by:** An independent tester (a model).

**Symptom:** The holder of a skipped sample returned before the commit, which retired the unread
version.

**Cause:** The dataset acknowledged skipped and trained samples alike.

**Fix:** The loader reports which samples were lost, and the commit acknowledges those as a
subscription does a `lost` event.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_dataset_faults.py`.
