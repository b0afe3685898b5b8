# Reads of one recipe's outputs evicted the last copies of another's

Found by an independent tester (a model). After one failure, all 60 versions of a first recipe had been
regenerated. Reads of a second recipe's outputs evicted 6 of them, and these were lost once the first recipe's
workers had closed.

**Cause.** Eviction chose any version whose recipe had a worker at that moment. It thus created a need for
workers that nothing else needed.

**Fix.** Only copies of the awaited version's recipe are evicted, and after a mismatch only those of its
stream. With that alone, the tester's script
still lost one version, so an awaited version now takes the nodes' reserves before it evicts anything.
So a copy is evicted only while the departure of the same workers would lose another version anyway.
Removing eviction would not avoid that loss, and would leave those versions unreadable although their workers
run.

**Cost.** Regenerated versions can take the next stage's reserve, [until its put needs that](regenerations-took-the-next-stage-reserve.md). The readers of a recipe without a
regenerated copy wait if another recipe's versions have taken it.

**Test.** `test_reads_evict_no_output_of_another_recipe`. That wait has an expected failure in `test_reserved_replicas.py`.
