# A full shard's checkpoint did not fit in an equal space

Found by an independent tester (a model).

**Cause.** A restore stopped a large stream at 63/64 of the budget, although the source's small streams could use all of it. Reclaimed names also took 7% to 14% more after a restore, which adds their origins and fills their blocks in another order.

**Fix.** `up --restore` marks the shards while it runs. A marked shard keeps no reserve, and discounts its idle names and a quarter of its reclaimed ones. An import keeps the old rule, because the stages of its space need
the reserve. A flat margin would have accepted a smaller space, in which no consumer could then put its output. The refusal names `--shard-memory`.

**Cost.** Two log entries for each shard. A restored shard can exceed its budget by that discount.

**Test.** `test_restore_of_a_full_shard_fails.py`.
