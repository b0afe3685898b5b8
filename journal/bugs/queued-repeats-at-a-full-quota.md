# Queued repeats of committed puts got backpressure

Found by an independent tester (a model). At a full quota, hundreds of 600 repeated sequences raised
`BackpressureError` after 121 s.

**Cause.** Only the first put of a name's queue asks the shard for an earlier decision, and only after 200 ms.

**Fix.** A put whose predecessor was decided in that way asks at once.

**Cost.** One more log entry at the end of such a series.

**Test.** `test_queued_repeats_at_a_full_quota.py`.
