# The checkpoint of a full space did not restore

Found by an independent tester (a model). `up --restore` with the same options failed with backpressure.

**Cause.** Restored versions had to leave the reserves of puts, but arrived in another order. A shard also refused a
request that adds no row.

**Fix.** Nodes admit them like the replicas of a node that is restored. A shard keeps a quarter of its reserve, and
checks a name's request only if the name is new.

**Cost.** A restore or import into a smaller space can leave less reserve than puts would.

**Test.** `test_restore_of_full_space.py`.
