# A rank aborted at its exit after `destroy_process_group`

**Found by:** An independent tester (a model).

**Symptom:** 6 of 732 ranks died of `SIGABRT` with PyTorch 1.13.

**Cause:** The dataset's group keeps its Gloo threads after that call, but the exit waited for them only while torch.distributed was initialized.

**Fix:** The exit waits if the dataset has run any collective.

**Cost:** 0.1 s at the exit. It is a delay and not a join, for which PyTorch has no call.

**Test:** `tests/regressions/clients/test_rank_aborts_at_exit_after_destroy_process_group.py`.
