# A slow checkpoint paced the puts near `--max-copies`

Found by an independent tester (a model). With 65% of the copies in use and a target that took one version every 3 s, 152 puts succeeded in 60 s.

**Cause.** Pins were limited by their bytes. The rule for [a stall](checkpoint-pin-limits.md) covered copies, but every copied version postponed it.

**Fix.** Shards count the pinned replicas. While they exceed a quarter of the free copies, progress no longer postpones that rule. A plain limit on the count
would be simpler, but would also end checkpoints that block no put.

**Cost.** Two appended fields. Puts can still wait 15 s, and such a checkpoint then fails if a version that it needs has gone, unless it has `--max-pinned`.

**Test.** `test_slow_checkpoint_target.py`: 151 of its 400 puts in 60 s without the fix.
