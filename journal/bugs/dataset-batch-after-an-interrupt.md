# A batch id arrived with another batch

**Found by:** An independent tester (a model).

**Symptom:** After an interrupt while a new epoch waited for busy workers, the loop trained 1, 2, 2, 4, and 3 retired.

**Cause:** The DataLoader was replaced only after a `RuntimeError`. Its interrupted reset left replies that the next reset miscounted.

**Fix:** `BatchSource` keeps a DataLoader only if its last call has returned. Each loaded batch also carries its keys, which are compared with the plan.

**Cost:** The workers restart after every error.

**Test:** `tests/regressions/clients/test_commit_acknowledges_another_batch_after_an_interrupt.py`, `tests/cluster/test_dataset_model.py`.
