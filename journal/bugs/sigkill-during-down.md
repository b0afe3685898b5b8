# SIGKILL during `down` lost even the flushed versions

Found by an independent tester (a model). With `--spill-dir` and logs in RAM, `recover` found no log.

**Cause.** Only the flush after SIGTERM saved the logs early. `down` flushes before the process begins to exit.

**Fix.** Both start the early save. It outlasts the node's own flush, because a voter with little to flush waits for the slowest node.
Before the exit it leaves the ballast to the last save.

**Cost.** A `down` that lasts over 0.4 s writes the logs twice.

**Test.** `tests/regressions/launch/test_sigkill_during_down_loses_the_whole_space.py`
