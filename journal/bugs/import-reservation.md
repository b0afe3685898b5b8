# An import raced with puts, rollbacks and other imports

Found by an independent tester (a model). Two imports duplicated every version. An import acknowledged a concurrent put.
After `retire_after_step`, it dropped the archive's runs or silenced a subscription.

**Cause.** The client checked that the stream was empty, and compared each version's number after its commit.

**Fix.** The home shard reserves the stream for one import, and refuses one that has had a run or a rollback. A version
commits only at its number. A name does not skip over a live version.
Reserving before the settings were compared let a refused import block the next one, so it now follows that check.

**Cost.** Appended fields. A stream must be deleted before a second import, even of an empty archive, and after a
rollback.

**Test.** `test_simultaneous_imports.py`, `test_import_beside_a_put.py`, `test_restored_state.py`.
