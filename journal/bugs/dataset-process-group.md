# Each dataset created a process group, with PyTorch's default timeout

Found by an independent tester (a model). Ranks that created a dataset per round ran out of descriptors, and a
frozen rank blocked the others beyond the timeout of `init_process_group`. An earlier, unreleased fix had
caused both.

**Cause.** Each planner called `new_group()` without arguments.

**Fix.** Datasets share one duplicate of the default group, with its timeout.

**Cost.** The timeout is read from a private attribute; without it, PyTorch's default applies. Datasets whose
batches different threads take need their own `process_group`.

**Test.** `test_dataset_process_group.py`.
