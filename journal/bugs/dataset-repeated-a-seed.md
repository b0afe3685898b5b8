# A random transform omitted every sample

**Found by:** An independent tester (a model).

**Symptom:** With workers and `drop_last`, a transform that omits 10% at random had 0 of 400 samples trained, and 394 retired.

**Cause:** A batch's seed came from the number of yielded batches. After a dropped batch, the next one had the same seed, and omitted the same position.

**Fix:** The seed comes from the number of loaded batches.

**Rejected:** A seed from the keys: two streams with different names would get different random numbers for the same batches.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_random_transform_with_drop_last_retires_the_stream_untrained.py`, `tests/cluster/test_dataset_model.py`.
