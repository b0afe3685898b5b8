# A slow log replay read as a lost shard

Found by a code review. A shard whose restarted voters had no leader for 16 s counted as lost, although they were only
slow.

**Fix.** The controller first asks those voters whether their logs can elect a leader. That costs one request per voter
and poll.

**Test.** `RestartTest.AShardWhoseVotersRestartSlowlyIsNotLost`.
