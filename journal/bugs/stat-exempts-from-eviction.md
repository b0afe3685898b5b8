# Polling stat kept other versions unreadable

Found by an independent tester (a model). While a client polls `stat` of the regenerated versions of a full
space, none of them is evicted for an awaited one.

**Cause.** The shard took every lookup for a read.

**Fix.** `stat` sends a background lookup.

**Cost.** `stat` no longer gives a regeneration priority.

**Test.** `test_polling_stat_blocks_no_eviction`.
