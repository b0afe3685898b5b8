# A founder's crash reverted stream settings

Found by a code review, and reproduced by an independent tester (a model). The founder of a recovered controller was
killed between its election and its first commit. It continued from its old log, and a shard retired retained versions.

**Cause.** The streams from the shards' logs were only in memory, but the election was durable.

**Fix.** They are the first command of the generation, before its configuration, and the state keeps them until the map
enters that generation.

**Cost.** One stored field in commands and snapshots.

**Test.** `test_bootstrap_voter_crash.py`.
