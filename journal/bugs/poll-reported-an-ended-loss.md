# A poll reported a shard as lost after its voters had returned

Found by `test_faults_beyond_the_protection_level`, once in nine runs. A poll raised `LostError` 0.2 s after the paused voters had resumed, when `status` was already clean.

**Cause.** A subscription kept the error of its last registration with a shard until the next attempt had ended, which begins a tenth of `failure_timeout` later.

**Fix.** That error counts only while the node still takes the shard for lost. Otherwise the poll waits, as for any shard without a leader.

**Cost.** A regression, which an independent tester (a model) found, and which is open: a restarted voter does not count as dead, so a shard that it cannot restore looks idle until its
recovery has failed, 17 s by default. `test_lost_shard_is_never_idle` expects that failure. No fix was tried. One could require a leader, or a live majority of the active voters.

**Test.** `ReturningShardTest.PollReportsNoLossOnceTheVotersAreBack` fails without the fix. The fault test is unchanged.
