# `checkpoint` found no cut beside short-lived streams

Found by an independent tester (a model). While 64 tasks created and deleted their own streams, ten checkpoints of one object took 76 s.

**Cause.** A cut held the clients' requests, but not the shards' map updates, any of which failed its confirmation. It also required every shard to have the same stream table.

**Fix.** The hold includes map updates, and the requests that waited for one. The command reads the shard with the newest map first, and applies that map's streams to its copies of the others. That is the state which
the space would have reached next, and a stream change returns only once every shard has it.

**Cost.** A cut delays a shard's map by its hold, usually milliseconds and at most 1 s. The ten checkpoints take under 5 s.

**Test.** `test_checkpoints_fail_beside_short_lived_streams.py`.
