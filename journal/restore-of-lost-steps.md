# A restore forgets that a run's steps may be lost

Found by an independent tester (a model). `recover` lost every version of a run. `find_complete_step` raised `LostError`, but returned
no step after a checkpoint and a restore, so a stage would make a first start.

**Cause.** The source infers the loss from its shards' recovery generation, which the new space does not have. A copy carries only the skipped
numbers of names, and the search looks at those only beside a live version.

**Not fixed.** The copy could carry the generation in the run record's revision, without a new field. But a revision also skips after a recovery
of the controller alone, which loses no step, so a restored space would then refuse a correct first start. It needs a field of its own in the run record.

**Test.** `test_restore_of_lost_steps.py` is expected to fail.
