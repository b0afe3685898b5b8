# A new leader served subscriptions from an old map

Found by an independent tester (a model). It delivered a deleted stream's versions. After `recover`, it divided by a
shard count of 0.

**Cause.** Subscription requests did not wait for the map, as other requests do. Nor did recipe requests.

**Fix.** They wait for the leader's map, the opening of a recovered shard, and the subscription's start epoch.

**Cost.** A registration can wait for one log entry.

**Test.** `SubscriptionTest.LeaderSendsNothingBeforeItHasAppliedTheStartEpoch`.
