# A recipe that differs only rarely loses an output (open)

Found by a code review. A verified producer put one output that its recipe does not reproduce, and its node failed.
The read raised `LostError`.

**Why no fix is possible.** After that failure, the only source of the bytes is a future execution of the user's
function, and no finite number of earlier executions decides its result. Recomputing every output before its commit would
catch a producer that differs, but would double the stage's computation and add a run of the recipe to each put. It would
still miss a function that returns other bytes only in the regeneration. Only a second copy covers that, and that is a put
without lineage.

**Narrowed.** The [first output of each producer](unverified-producers.md) is now checked before it relies on the recipe.

**Test.** `test_rarely_differing_output_survives_a_failure`, an expected failure.
