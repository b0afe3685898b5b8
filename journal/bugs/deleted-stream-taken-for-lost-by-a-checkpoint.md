# After `recover`, a deleted stream blocked every checkpoint

Found by an independent tester (a model). The error said that the space had lacked a version since `recover`, although its stream had been deleted before.

**Cause.** The guard took every absent name of the previous checkpoint for one that the recovery had lost.

**Fix.** The manifest has the epoch of its cut, and the guard skips a stream that the map shows as deleted after it. For the checkpoint from which a space was restored, any deletion counts.

**Left.** The refusal stays if an earlier release wrote the space's checkpoint, or the map has forgotten the deletion, because nothing then shows their order.

**Test.** `test_deleted_stream_blocks_checkpoints_after_a_recovery.py`.
