# The standby ran a finished stage again

Found by an independent tester (a model). A stage ended while the nodes were paused. The standby began a new
run, which retired the last result.

**Cause.** The exit code was only in the memory of the controller's leader, and its sender ignored failures.

**Fix.** The active instance also writes the code to a file in the space directory, which a standby reads
before it takes over. A file that predates the standby does not count, so a later invocation still runs. If
the file cannot be written or the directory is not shared, the last heartbeat is repeated until it is stored.

**Cost.** One small file per stream. In a silent space, `run` exits up to one failure timeout later.

**Test.** `tests/regressions/launch/test_standby_after_silent_space.py`
