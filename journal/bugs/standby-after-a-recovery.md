# After `recover`, the standby never took over, or replaced a healthy run

Found by an independent tester (a model).

**Cause.** The supervisor sent heartbeats for the previous run id plus one, but a recovery of every shard skips ids. The standby took
the real run for one that a program had begun, or for one without a heartbeat.

**Fix.** The supervisor reads the next id with each check of its run, and corrects the heartbeat if `begin_run` returns another.

**Cost.** None.

**Test.** `test_standby_after_recover.py`, which failed before the fix.

That test once timed out: its nodes returned 0.2 s after the recovery, before the supervisor had seen them dead, and so the run rightly continued.
It now starts them after the supervisor has ended the command. Its checks are unchanged.
