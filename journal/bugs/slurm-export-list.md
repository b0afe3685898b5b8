# Ranks lacked `ROSTRUM_RUN` after `sbatch --export`

Found by an independent tester (a model). Every put of the stage was fenced.

**Cause.** srun passes only the variables in `SLURM_EXPORT_ENV`.

**Fix.** `rostrum run` adds its variables to that list.

**Cost.** None.

**Test.** `tests/regressions/launch/test_slurm_export_list.py`
