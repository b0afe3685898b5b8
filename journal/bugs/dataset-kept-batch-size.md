# `load_batches` kept the previous batch size

**Found by:** An independent tester (a model).

**Symptom:** After a `break`, a call with another `batch_size` yielded up to 63 batches of the old
size.

**Cause:** It continued the previous call's plan.

**Fix:** Each iteration returns the planned samples to rank 0, and plans again.

**Cost:** None known.

**Test:** `tests/cluster/programs/torch_cases.py`, `test_each_call_has_its_own_batch_size`.
