# A lineage chain drains a full space

Found by an independent tester (a model). After one failure in a full space, the consumer of a two-stage chain
completed 0 of 27 steps.

**Cause.** Every pending regeneration looked up its input, and any lookup made a version awaited. Inputs that
no reader needed therefore took the nodes' last reserve.

**Fix.** An input is awaited only if its output is. That and [eviction](evictable-regenerations.md) were not
enough for concurrent readers of every step: their inputs took all the capacity, and no output fitted. So an
output that stays refused evicts the input of another after a random delay. A worker aborts a job of a chain
that its shard no longer polls, so that the workers cannot all wait for evicted inputs.

**Cost.** Concurrent readers of chains in a full space cause repeated executions, and wait for several
`failure_timeout`s.

**Test.** `test_consumer_drains_a_chain_after_a_failure` in
`tests/regressions/lineage/test_lineage_in_full_space.py`, and depth 3 of the test before it.
