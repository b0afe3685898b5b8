# After a failed restore, a stage began at its first step

Found by an independent tester (a model). `up --restore` failed and left a partly filled space running, in which `rostrum run` reported a
first start or an old step.

**Cause.** Only `up`, `checkpoint` and `export` read the marker of an unfinished restore.

**Fix.** `begin_run` and `find_complete_step` read it too, in every client. Refusing the connection was rejected, because `export
--skip-lost` and the restore's own workers need one.

**Cost.** One failed open at each connection. Later calls read the marker only if it existed then.

**Test.** `tests/regressions/launch/test_run_starts_from_scratch_after_a_failed_restore.py`
