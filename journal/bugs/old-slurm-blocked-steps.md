# Before Slurm 22.05, the nodes blocked every other step

Found by an independent tester (a model). On 21.08.8, a plain `srun` waited until the time limit.

**Cause.** There, `--overlap` lets a step use the resources of others, but does not share its own.

**Fix.** `up --slurm` refuses such a version unless `SLURM_OVERLAP` is set. The test has a script in place of Slurm, and the fix has not run
on 21.08.

**Cost.** One more call of `srun`.

**Test.** `tests/regressions/launch/test_nodes_block_every_other_step_on_slurm_21_08.py`
