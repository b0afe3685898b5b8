# An unreachable shard could become a lost event

Found by a code review. It was not reproduced.

**Cause.** A lookup fails as lost while most voters are unreachable. Subscriptions and regenerations took that for a
verdict on the version.

**Fix.** Their lookups keep trying. `poll` raises `LostError` once the other shards have nothing queued.

**Cost.** None.

**Test.** None at first.

## The repeated lookup

An independent tester (a model) then showed the bug. After SIGTERM to all nodes with unequal flush times, a subscriber over TCP received `lost` for a flushed version, in 4 of 5 runs.

**Cause.** The get handler passed `ignores_group_loss` to its first lookup, but not to those that it repeats while no holder answers.

**Fix.** It passes the flag to both. There is no cost.

**Test.** `LostShardTest` cuts off a holder, and then most voters of the shard. The get with the flag failed as lost before.
