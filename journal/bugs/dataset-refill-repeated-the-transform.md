# `drop_last` retired samples that the transform had kept

**Found by:** An independent tester (a model).

**Symptom:** Of 897 kept samples, 64 were trained and 776 retired.

**Cause:** A short batch discarded its loaded samples, and the transform decided on each of them again until 64 in a row passed.

**Fix:** The rank keeps the samples and adds later ones, also across epochs and errors. [The dataset's steps](../dataset-steps.md) has the design.

**Cost:** A worker pickles the samples of a short batch, and the training process collates them. Full batches of workers can overtake them.

**Test:** `tests/regressions/clients/test_refill_calls_the_transform_again_and_retires_kept_samples.py`, `tests/cluster/test_dataset_model.py`.
