# A rollback gave a member's versions to a second member

Found by an independent tester (a model). With 30,000 unacknowledged names in a shard, a rollback of one repeated 1,024 to 2,048 versions.

**Cause.** A rollback makes the member register again. Only the first page claimed its names in time, because a full page
extended the claim period only while that was still running.

**Fix.** Each full page starts a period of a tenth of `failure_timeout`. A fiftieth leaves little margin for a page under load.

**Cost.** After a member with at least 4,096 names in a shard registers, that shard's unassigned names of the group wait for 400 ms.

**Test.** `test_rollback_with_many_claims.py`, which failed before.
