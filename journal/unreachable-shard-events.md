# An unreachable shard could become a lost event

Found by a code review. It was not reproduced.

**Cause.** A lookup fails as lost while most voters are unreachable. Subscriptions and regenerations took that for a
verdict on the version.

**Fix.** Their lookups keep trying. `poll` raises `LostError` once the other shards have nothing queued.

**Cost.** None.

**Test.** None.
