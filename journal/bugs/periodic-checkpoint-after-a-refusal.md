# `checkpoint --every` ended at a refusal

Found by a code review. After `recover`, the directory's checkpoint had a version that the space lacked, so the next one was
refused. The command exited, and the campaign had no further checkpoints even after that stream was deleted.

**Cause.** Every refusal counted as a mistake in the arguments.

**Fix.** Only that of the first attempt does. A later one is reported, and the next checkpoint is still taken.

**Cost.** A refusal that nobody resolves is printed at each interval.

**Test.** `test_periodic_checkpoint_continues_after_a_refusal` in `test_checkpoint_around_a_recovery.py`, which failed before the change.
