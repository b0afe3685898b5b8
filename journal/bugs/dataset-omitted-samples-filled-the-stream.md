# Omitted samples blocked the producer

**Found by:** An independent tester (a model).

**Symptom:** A transform omitted more consecutive samples than `max_bytes` held. The producer waited for capacity, and the trainer for a batch.

**Cause:** Omitted samples without a batch waited for a commit, which the loop makes only after a batch.

**Fix:** Once the loop has called `commit`, even with no id, the dataset acknowledges them while it waits. It also does at the end of a closed stream, if every batch is committed.

**Rejected:** Acknowledging always: a loop that never commits would lose a share of its samples to a random transform in each epoch. Acknowledging also before the first batch passed the reproduction, and was the first fix. A code review showed that a trial run whose transform omits everything then retires the whole stream.

**Still open:** A loop that waits before its first commit keeps its omitted samples, since nothing shows that it will ever commit; `commit([])` before the loop prevents that.

**Test:** `tests/regressions/clients/test_omitted_samples_fill_the_stream.py`; `test_last_omitted_samples_retire_only_if_the_loop_commits`.
