# Outputs in streams of their own filled their shard for good

Found by three independent testers (models). Each output with an event sequence and a name like `result_17` or `KEY/energy` kept 1.1 kB of its shard after it had retired. At 350,000, the start of a
term outlasted the election timeout. A restore multiplied that memory by the number of shards.

**Cause.** The flag that makes `begin_run` refuse a stream of outputs was a field of `StreamRuns`, so each such stream had an entry, which every new leader visited three times. The restore sent the flag to every shard.

**Fix.** These streams are the keys of a `DeltaCodedMap`, as reclaimed names are. The restore sends the flag to the shard of the stream's first name, because `begin_run` asks every shard. A new leader converts the entries of earlier releases, 128 in each log entry.

**Wrong guess.** Reading the flag from the name's own row works only for a name without a slash. For other streams, `begin_run` would have to visit every name.

**Cost.** A put with an event sequence searches one block, and the first of a stream rewrites it.

**Tests.** `test_flat_outputs_fill_the_shard_for_good.py`, `test_restored_space_refuses_every_put.py` and `ShardStoredSizesTest.OutputStreamTakesAFewBytesUntilItsDeletion`.
