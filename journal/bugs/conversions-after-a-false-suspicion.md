# A pause of a worker's node replicated every dependent version

Found by pausing random nodes for 200 to 350 ms, with `failure_timeout` at 2 s and workers in exactly two domains. In 6
of 6 runs, all versions had lost their lineage within 20 pauses. In a nearly full space, a drain then never ended.

**Cause.** The worker's client switched to another node over TCP, where a worker has no domain and does not count. The
output's shard delays conversions only while a node is suspect, and the client returned later than the suspicion ended.

**Fix.** For one failure timeout after a checked worker has left its node, the recipe's status says that its counts
may be too low, as after an election. Puts still take replicas meanwhile.

**Cost.** If the node has really failed and the worker lives, conversions start when the node is declared dead, also
if no other worker counts.

**Test.** `RecipeRegistryTest.WorkerThatLeavesItsNodeIsAwaitedForTheFailureTimeout`.
