# `status` counted deleted streams toward its limit

**Found by** an independent tester (a model).

After 1,100 deletions, `status` showed the only stream as `*`, because a shard never erased a stream's counters. It now erases them with the stream's last
version. `ShardVersionsTest.StreamsWithoutVersionsDoNotCountTowardTheLimitOfStatus` shows it.
