# `SRUN_EXPORT_ENV` hid the run from the ranks

Found by an independent tester (a model). The ranks got no `ROSTRUM_RUN` or start step.

**Cause.** Only `SLURM_EXPORT_ENV` was extended, which the other variable overrides.

**Fix.** Both are.

**Cost.** None.

**Test.** `tests/regressions/launch/test_srun_export_env_hides_the_run_from_the_ranks.py`
