# Stream changes skipped a shard that was cut off

Found by an independent tester (a model). With a majority of one shard's voters cut off, update, close and delete
succeeded on the other side. The shard kept serving with the old settings: it retired an unconsumed version, and
acknowledged a put that the deletion later destroyed.

**Cause.** `kLost` from `LeaderClient` rests on suspicion, and the stream call took it as proof that the shard serves
nobody.

**Fix.** These calls wait for every shard, and fail as unavailable at their timeout. `create_stream` keeps the
exemption, so that a new stage can start while a shard is lost.

**Cost.** While a shard is lost, these calls fail, although the controller and the other shards have applied the change.

**Test.** `test_stream_change_with_partitioned_shard.py`.
