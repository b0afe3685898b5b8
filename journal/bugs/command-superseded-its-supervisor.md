# `rostrum run` hung if its command called `begin_run`

Found by an independent tester (a model). The command superseded its supervisor, which ended it, and then waited as the standby of a run
that nobody owned.

**Cause.** `begin_run` ignored `ROSTRUM_RUN`.

**Fix.** It is refused for that stream, with an error that names `ROSTRUM_START_STEP`. `ROSTRUM_NAME_COUNT` tells the command of `rostrum
run` from a shell that has exported its own run.

**Cost.** None.

**Test.** `tests/regressions/launch/test_run_hangs_if_its_command_calls_begin_run.py`
