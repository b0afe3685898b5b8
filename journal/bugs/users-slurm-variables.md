# The user's Slurm variables made `up --slurm` fail

Found by an independent tester (a model). With `SQUEUE_PARTITION`, `up` said that its own job was not running.
`SLURM_EXACT` conflicted with `--whole`.

**Cause.** Rostrum's own Slurm commands inherited them.

**Fix.** They run without `SQUEUE_*`, `SCANCEL_*`, `SLURM_EXACT` and `SLURM_EXCLUSIVE`.

**Cost.** None.

**Test.** `tests/regressions/launch/test_slurm_variables.py`
