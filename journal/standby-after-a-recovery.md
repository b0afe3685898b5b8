# After `recover`, the standby never took over, or replaced a healthy run

Found by an independent tester (a model).

**Cause.** The supervisor sent heartbeats for the previous run id plus one, but a recovery of every shard skips ids. The standby took
the real run for one that a program had begun, or for one without a heartbeat.

**Fix.** The supervisor reads the next id with each check of its run, and corrects the heartbeat if `begin_run` returns another.

**Cost.** None.

**Test.** `test_standby_after_recover.py`, which failed before the fix.
