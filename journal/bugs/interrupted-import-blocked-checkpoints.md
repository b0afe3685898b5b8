# An interrupted import blocked every checkpoint

Found by an independent tester (a model). After an import was killed near its end, each checkpoint failed with "was being rolled back".

**Cause.** The import sends the run record to one shard after another. The cut took the differing revisions for a rollback in progress.

**Fix.** For a stream with an unfinished import, the cut ignores the shards that have no record. Other differences still fail it.

**Cost.** None.

**Test.** `test_interrupted_import_blocks_every_checkpoint.py`.
