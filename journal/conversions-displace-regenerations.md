# Conversions take the capacity that regeneration needs (open)

**Found by** an independent tester (a model).

**Symptom.** A node of a full space died with all the recipe's workers, which restarted 5 s after it was declared dead. Of 78 versions of 1 MiB, 26 were
not regenerated, and a get timed out. After the node rejoined, 11 still were not. `status` still reported that the recipe had no worker.

**Cause, from reading.** Without workers, conversions run as repairs, whose reserves need not leave capacity for an awaited regeneration. The converted
versions no longer rely on lineage, so `OutputEvictor` has no candidate.

**Not tried.** Every conversion could leave the reserve of an awaited regeneration and one output, or wait while a dependent version has no replica.

**Test.** `test_large_outputs_with_local_workers`, an expected failure.
