# A script's `srun` missed the wrapper

Found by an independent tester (a model). With a colon in the space's path, or on a noexec mount, the real `srun` ran and used a crashed
host.

**Cause.** The wrapper is in the space directory, which was put in `$PATH` unchecked.

**Fix.** With a colon, `$PATH` names the directory through a descriptor in `/proc`. With noexec, the wrapper is a link to a memfd. `/tmp`
was rejected, because it is often noexec too.

**Cost.** In those two cases, the wrapper works only on the host of `rostrum run`.

**Test.** `tests/regressions/launch/test_srun_in_a_script_is_not_kept_off_a_crashed_host.py`
