# Ranks that changed one stream together stalled the space

Found by an independent tester (a model). Beside 4,000 declared streams, 1,200 ranks that called `create_stream` together caused over a hundred elections.

**Cause.** To find out whether a repeated change had an effect, `MapWriter` copied and compared the whole stream table, for every request of a batch, in one step of the consensus loop.

**Fix.** It compares the one entry. A deletion also removes old entries, so a repeated one is judged without being tried. That also ends a leak: an undone deletion kept its change of `forgotten_deletion_epoch`. A batch yields after every 64 changes.

**Cost.** None.

**Tests.** `MapWriterTest.RepeatedStreamChangesDoNotCopyTheStreamTable`, and the large `test_ranks_that_create_a_stream_stall_every_shard.py`.
