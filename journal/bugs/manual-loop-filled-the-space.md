# The manual's training loops filled the space with models

**Found by:** An independent tester (a model).

**Symptom:** `BackpressureError` after 25 of 50 batches.

**Cause:** The page never declared the stream `model`, so it kept every version.

**Fix:** The setup declares it with `keep_last=1`.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_manual_training_loop_fills_the_space_with_models.py`.
