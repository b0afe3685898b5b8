# Conversions took the capacity that regeneration needs

Found by an independent tester (a model). A node of a full space died with all the recipe's workers, which
restarted 5 s after it was declared dead. Of 78 versions of 1 MiB, 26 were not regenerated, and a get timed
out. `status` still reported that the recipe had no worker.

**Cause.** Without workers, conversions run as repairs, whose reserves did not leave capacity for an awaited
regeneration. The converted versions no longer rely on lineage, so nothing could be evicted.

**Fix.** A conversion never uses the lower reserves of first versions and joining nodes. Repairs of other
versions can still take that capacity, so an awaited regeneration that is refused
then leaves no
reserve. `status` omits the error while a trusted worker runs.

**Cost.** Such a copy can take the capacity of the next stage's output, until it retires or is evicted.

**Test.** `test_large_outputs_with_local_workers`.
