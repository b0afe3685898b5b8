# A change of leader ended a checkpoint's pins

Found by a code review. The new leader dropped the retired versions that the checkpoint had not copied, so it
needed a new cut, and failed after eight.

**Cause.** Only the leader knew of the cut.

**Fix.** The cut's scope enters the log in a tick, and every voter derives the pins from the entries that it
applies. They stay out of snapshots and of the shard's budget, and still expire by a timer.

**Cost.** One log entry per shard and second during a checkpoint, and the pins' memory on every voter. A
leader that has started from a snapshot since the cut lacks the earlier pins.

**Test.** `test_checkpoint_through_leader_changes.py`,
`CutTableTest.NewLeaderKeepsThePinsOfARenewedCutUntilItEnds`.
