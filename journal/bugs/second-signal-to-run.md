# A second signal left the stage running

Found by an independent tester (a model). Two signals in quick succession ended `rostrum run`, and its ranks
kept running.

**Cause.** The handler was reset after the first signal, before the command had been ended.

**Fix.** `rostrum run` keeps its handler.

**Cost.** Only SIGKILL ends a `run` that is blocked in a hung filesystem.

**Test.** `tests/regressions/launch/test_run_second_signal.py`
