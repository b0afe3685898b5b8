# A failed `down` blocked every durable put

Found by an independent tester (a model). The space was 41% full, and each durable put got backpressure.

**Cause.** The flush marked every replica as having to stay on the disk, for good.

**Fix.** The store distinguishes a flush from a durable put. The mark ends `failure_timeout` after the flush, once the
space runs again.

**Cost.** Durable puts can wait for that long.

**Test.** `tests/regressions/capacity/test_durable_put_after_failed_down.py`.
