# `--name-count auto` differed from the number of ranks

Found by an independent tester (a model). `mpirun` started the job's own count, and `srun --het-group=0,1` twice the names.

**Cause.** Open MPI reads `SLURM_TASKS_PER_NODE`, and `srun` applies `SLURM_NTASKS` to each component.

**Fix.** The first is set too. A heterogeneous job is refused, because the command decides which components it uses.

**Cost.** Such a job must pass a number.

**Test.** `tests/regressions/launch/test_automatic_name_count_differs_from_the_rank_count.py`
