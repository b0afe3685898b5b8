# A regeneration hid the death of a rank

Found by an independent tester (a model). The ranks of a stage under `rostrum run` were also its recipe's workers. When one died with its node,
no new run began, and the others waited for ever.

**Cause.** A worker's put of a regenerated output took its run from `ROSTRUM_RUN`. Its node then listed the dead rank's name as
written on a live host, so the supervisor ignored the death.

**Fix.** A regeneration has no run. The shard never used it.

**Cost.** None.

**Test.** `test_regeneration_beside_a_dead_rank.py`, which failed before.
