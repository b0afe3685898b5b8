# A lineage put committed with one replica after its workers had left

Found by an independent tester (a model). Both workers closed while a writer was open. One failure then lost the
acknowledged version.

**Cause.** The recipe was assessed only at the reservation.

**Fix.** It is assessed again just before the inputs are pinned, and the put otherwise takes replicas. A worker that
leaves between that and the commit is still covered only by the shard's next poll of the recipe.

**Cost.** One more round trip for each put with lineage.

**Test.** `tests/regressions/capacity/test_lineage_workers_at_commit.py`.
