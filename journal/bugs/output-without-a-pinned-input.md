# After `recover`, an output with lineage was unavailable without end

Found by an independent tester (a model). The recovered log had an output that had retired in the lost entries. Its copy was gone, and an intact shard had
released the pin on its input. Gets timed out with "it awaits a worker", and it was never reported lost.

**Cause.** The regenerator recorded a failure only for a lost input. It took the answer "no longer pinned" for a temporary one.

**Fix.** That answer is a failure too.

**Test.** `test_output_is_never_reported_lost_after_a_recovery.py`.
