# `StreamDataset` skipped samples without a report

**Found by:** A code review.

**Symptom:** A sample that retired before its read only shortened its batch, and the versions of incomplete steps were acknowledged silently.

**Cause:** The dataset had no means to report either.

**Fix:** It logs a warning, and counts them in `retired_count` and `incomplete_count`. It also warns if the stream ends with incomplete steps.

**Cost:** With `complete_steps`, one more listing at the end of the stream.

**Test:** `test_sample_that_retires_before_its_read_is_reported` and `test_discarded_incomplete_step_is_reported` in `tests/cluster/programs/torch_cases.py`.
