# A large `keep_last` output deadlocked a full space

Found by an independent tester (a model). During a stall the smaller input filled the space, and the output
stream could never put again.

**Cause.** Reserves grow with the stream, also for a put that retires a version.

**Fix.** A put with which `keep_last` alone retires a version leaves 1/128 of its stream on a node, and may
use all of `shard_memory`. I rejected treating it as lagging: by my estimate that fails for windows above 76%
of the space.

**Cost.** Two lookups per attempt while nodes refuse puts. A window whose objects keep growing can take the
next stage's reserve.

**Test.** `tests/regressions/capacity/test_large_output_window.py`.
