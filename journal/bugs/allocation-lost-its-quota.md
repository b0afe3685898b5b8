# A slow writer's part of `max_bytes` went to another put

Found by an independent tester (a model). A rank filled its `allocate` for 9 s, another put was admitted meanwhile, and the commit raised `BackpressureError`.

**Cause.** A quota charge expires after twice `failure_timeout`, which frees those of dead nodes. A node renewed it only at the commit.

**Fix.** A granted charge is renewed every half of `failure_timeout` until its put ends. A short put sends no further request. After a change of the quota
table's leader, another put can still take the capacity before the next renewal, and the commit then waits like any put.

**Test.** `test_allocation_loses_its_reserved_quota.py`.
