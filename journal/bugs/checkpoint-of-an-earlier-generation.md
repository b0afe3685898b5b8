# Nodes outside a recovery replaced its checkpoint

Found by a code review. A recovered space wrote a checkpoint. The nodes from before the recovery, which have the same
space id, then replaced it with their own, and deleted the only copies of the later versions. That takes a majority that was
only cut off, or disks from a backup.

**Cause.** The guard checked the same space's checkpoint only if the space had a higher recovery generation.

**Fix.** A checkpoint is refused if no shard has reached the generation of the directory's. Shards that were not recovered
keep a lower one, so the comparison follows the whole cut.

**Cost.** The refusal comes after the objects have been copied.

**Test.** `test_nodes_outside_a_recovery_keep_its_checkpoint` in `test_checkpoint_around_a_recovery.py`, which failed before the change.
