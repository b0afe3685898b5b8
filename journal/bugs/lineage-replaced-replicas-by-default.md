# One failure lost a version whose put named its lineage

Found by `test_rarely_differing_output_survives_a_failure`, and by a code review of the promises. A put with `lineage=` was acknowledged with one
replica. If its recipe differed for that output only, or the failure also ended the MPI job that had the workers, one node's death lost it.

**Cause.** Naming a recipe was taken as consent to depend on it. No sampling can protect bytes that exist only on the failed node.

**Fix.** `lineage=` records the recipe, and the version takes `f + 1` replicas. `single_replica` is the opt-in, and its documentation names both
assumptions. Without it the node asks no shard about the recipe, and offers no sample, so such an output cannot mark a stream as mismatched either.
The option belongs to the put and is not stored: a `Lineage` that a get returns can be passed on without lowering the next put's protection.

**Cost.** A program of 0.4 that wants one replica adds the option. Without it, a put costs what one without lineage does.

**Still open, under the opt-in:** both losses. Counting the workers of the producer's job step as its failure domain is untried.

**Tests.** `test_default_lineage_keeps_replicas.py`. The other tests of lineage take the opt-in.
