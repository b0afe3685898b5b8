# `status` showed a death or restart with the counts from before it

Found by `test_short_pauses_signals_and_successive_failures`, which failed once on two overloaded cores. It wiped n0, saw n0's new process and no under-protected
version in one `status`, and wiped n5 0.3 s after n0 had rejoined. Versions with replicas on both were lost. An operator's script would have done the same.

**Cause.** A regression of [the fix for an outdated map](status-with-an-outdated-map.md). It applied deaths and rejoins to the list of nodes after the shards had
answered for an older map. For a death, `survivable_failures` was wrong too. The test's logs fit this order of events, but do not record the status itself.

**Fix.** If the list changes, the shards are asked again, for the new epoch. A shard that then does not answer is reported as such.

**Cost.** Such a `status` takes one more round, of at most half of `failure_timeout`.

**Test.** `SlowRepairTest.StatusThatShowsADeathCountsItsVersions`, which failed with all three seeds without the fix. The fault test is unchanged.
