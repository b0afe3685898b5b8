# `find_complete_step` reported no step beside a running producer

Found by an independent tester's checker (a model), in the [last check of the promises](last-check-of-0.3.md). A link was cut, the call took 1.2 s, and it returned
`None` although a step had been complete throughout. A stage takes that for a first start.

**Cause.** The shards answer at different times. The late one had retired every step that the early ones had listed, and they had not yet had its newer ones.

**Fix.** A search that sees versions but no complete step is repeated, up to four times in all, as one whose candidate has retired already was. `begin_run` searches after its fence, and is unchanged.

**What remains.** Four skewed searches in a row still give `None`. An error instead would make the call fail for good on a stream whose consumer retires steps as they complete.

**Cost.** Four searches for a pattern that has versions but no complete step.

**Test.** `test_step_search_beside_retention.py` failed in 2 of 4 runs without the fix, and in 0 of 12 with it.
