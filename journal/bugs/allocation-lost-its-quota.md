# A slow writer's part of `max_bytes` went to another put

Found by an independent tester (a model). A rank filled its `allocate` for 9 s, another put was admitted meanwhile, and the commit raised `BackpressureError`.

**Cause.** A quota charge expires after twice `failure_timeout`, which frees those of dead nodes. A node renewed it only at the commit.

**Fix.** An allocation's charge is renewed every half of `failure_timeout` while its client sends heartbeats. A short put sends no further request. After a change of the quota
table's leader, another put can still take the capacity before the next renewal, and the commit then waits like any put.

**Wrong guess.** The first fix renewed every open put's charge, since a session ends with its client. It does not if the client is frozen or its host has lost power, so one
silent producer blocked its stream without end. An independent tester (a model) found that.

**Tests.** `test_allocation_loses_its_reserved_quota.py`, `test_silent_producer_keeps_its_quota.py`.
