# A DataLoader ignored `__getitem__` of a subclass of `VersionDataset`

**Found by:** An independent tester (a model).

**Symptom:** `dataset[0]` was normalized, but the batches were not.

**Cause:** The DataLoader prefers `__getitems__`, which never called it.

**Fix:** `__getitems__` calls `__getitem__` if a subclass overrides only that. `StreamDataset.load_batches`, which had the same fault, refuses such a subclass.

**Cost:** Such a subclass reads its samples one by one.

**Test:** `tests/regressions/clients/test_version_dataset_ignores_getitem_of_a_subclass.py`.
