# A restore forgets that a run's steps may be lost

Found by an independent tester (a model). `recover` lost every version of a run. `find_complete_step` raised `LostError`, but returned
no step after a checkpoint and a restore, so a stage would make a first start.

**Cause.** The source infers the loss from its shards' recovery generation, which the new space does not have. A copy carries only the skipped
numbers of names, and the search looks at those only beside a live version.

**Rejected.** The copy could carry the generation in the run record's revision, without a new field. But a revision also skips after a recovery
of the controller alone, which loses no step, so a restored space would then refuse a correct first start.

**Fix.** The copy records whether the stream's latest run and rollback, or a live version with a step, precede the recovery of a shard.
The new space keeps the revision and the log time of that import. So the error ends as in the source, with a rollback, a new run, a
deletion or the retirement of those versions, and a later copy inherits it.

**Cost.** Two appended fields in a copy, and two in a shard's state. The new space has other shards, so the error also applies
to a pattern that matched only intact ones, and lasts while any imported version with a step is live.

**Test.** `test_restore_of_lost_steps.py`, which failed before the change.
