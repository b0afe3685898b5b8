# A checkpoint with one long name could not be restored

Found by two independent testers (models). With 2.8 million retained outputs of one name, `checkpoint` succeeded, and `up --restore` failed after its last put.

**Cause.** The name's history has about 25 bytes for each live version, and was restored in one message of at most 64 MiB.

**Fix.** The restore divides a history above 1 MiB, so existing checkpoints restore too. The details of live versions go in pages of 8,192, which the shard applies at once. The
rest goes in fragments, which the shard collects in its replicated state until the last. Fragments alone would have been simpler, but the last entry would then visit
millions of versions in one step of the consensus loop. A stream whose runs and rollbacks exceed one entry fails the checkpoint instead of its restore.

**Cost.** One log entry for each 8,192 versions of such a name. The fragments of an interrupted import stay until its stream is deleted.

**Tests.** `test_checkpoint_of_one_long_name_cannot_be_restored.py`, and `HistoryOfALongNameIsRestoredInPages` and `FragmentsOfAHistorySurviveRepeatsAndASnapshot` of `ShardStoredSizesTest`.
