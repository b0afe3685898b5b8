# Omitted samples blocked the producer

**Found by:** An independent tester (a model).

**Symptom:** A transform omitted more consecutive samples than `max_bytes` held. The producer waited for capacity, and the trainer for a batch.

**Cause:** Omitted samples without a batch waited for a commit, which the loop makes only after a batch.

**Fix:** The dataset acknowledges them while it waits, unless the loop has taken batches and never committed. It also does at the end of a closed stream, if every batch is committed.

**Rejected:** Acknowledging always: a loop that never commits would lose a share of its samples to a random transform in each epoch. Acknowledging only after a first commit: equilibration steps come before the first batch.

**Cost:** A loop that never commits loses the samples that were omitted before its first batch, if it had to wait for that batch. One that waits between its first batch and its first commit still keeps omitted samples; `commit([])` before the loop prevents that.

**Test:** `tests/regressions/clients/test_omitted_samples_fill_the_stream.py`; `test_last_omitted_samples_retire_only_if_the_loop_commits`.
