# The manual's training loops began again from an untrained model

**Found by:** An independent tester (a model).

**Symptom:** After a restart, all 10 batches had retired, and the latest model had learned 2.

**Cause:** No loop loaded the saved state, and two omitted the optimizer's.

**Fix:** The shared setup loads the model and the optimizer, and every loop saves both with one function.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_manual_training_loop_discards_the_model_at_a_restart.py`, `tests/cluster/test_pytorch_manual.py`.
