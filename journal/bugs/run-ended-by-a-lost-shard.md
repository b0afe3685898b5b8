# `rostrum run` exited while a shard lacked its majority

Found by `test_standby_takes_over_after_a_recovery` under disk stalls. `recover` had restored the controller but not yet
a shard, so the supervisor saw the deaths, ended the command, and exited with `lost`.

**Cause.** `begin_run` reports a final loss of a step and a shard without a majority with the same code. The supervisor
took both for final.

**Fix.** It repeats the call until every shard has had a leader both before and after a failure, or until `--timeout`.

**Cost.** If the voters never return and nobody runs `recover`, the job waits for `--timeout`, as the standby does.

**Test.** `tests/regressions/launch/test_run_beside_a_lost_shard.py`.
