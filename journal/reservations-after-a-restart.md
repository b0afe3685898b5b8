# Reservations ended with their node's process

Found by an independent tester (a model). After two nodes had restarted, other puts took the capacity that
[had been reserved](reserved-replicas.md) for 20 outputs with lineage. These stayed without a replica when their workers closed.

**Cause.** Only the reserving node's memory records a reservation.

**Fix.** At the start of its term, and whenever the set of nodes that are up changes, a shard's leader lists the nodes' reservations.
It makes the missing ones again, and ends those that a drain has left in the domain of the replica. A node admits them as it would
a conversion, so they precede puts, also on a node that has just joined. The leader repeats this for two `failure_timeout`s, because a put
can commit after its reservation has ended, and then until all fit. No log entry or stored format changes.

| Alternative | Result |
| --- | --- |
| Convert all outputs when a node leaves | Not built: each restart would end lineage for the whole space. |
| Store the reservations on the node's disk | Not built: it misses deaths and drains, and adds a sync to each put. |
| Choose the new node at random | Built first. It takes other nodes beyond the threshold for puts while the restarted one is half empty. The node with the most unreserved capacity is now chosen. |

**What remains.** A completely full space was restarted one node at a time, and filled again. With the random choice, 1 of 5 runs left 2 of 34 outputs without a replica.
With the final one, 2 of 30 runs left 1 and 5 of about 30. The cause was not established; repairs during a restart may take reserved capacity.

**Cost.** A shard with outputs that rely on lineage sends about seven requests to every node after each such change, and one every two `failure_timeout`s
while a reservation does not fit. A suspect node delays the restoration until it answers or is declared dead.

**Test.** `test_reservations_outlast_a_restart` and `test_reservations_outlast_the_replacement_of_their_nodes`, which failed before.
`test_pinned_inputs_are_reported_and_freed_as_outputs_retire` used this bug to reach a space too full for replicas. It now drains two spare nodes, with the same checks.

## Restored reservations blocked regenerated versions

A regression of this fix, found by an independent tester (a model). A node of a full space crashed and restarted. The versions in its RAM were regenerated
on the other nodes, and 2 to 6 of them got no second replica, while the node held 17 of its 48 MiB. `survivable_failures` stayed 0.

**Cause.** A regeneration takes the version's reservation. The further replicas were admitted as conversions without one, so they had to leave all others free,
and the shards had just restored those on the only node with capacity.

**Fix.** `ReplicateVersionRequest` gains `is_regenerated`. Such a replica keeps its threshold, but may take reserved capacity. While a node is dead, it takes only as much as
the shards have restored: the rest may be all that pending regenerations can get, and a first copy precedes a second.

| Alternative | Result |
| --- | --- |
| Restore only while the shard has no such version | Not built: the reservations of other shards would still block it. |
| Take any reservation, also while a node is dead | Not built: eviction cannot free a version that has all its replicas. |

**Cost.** A reservation that has yielded returns only as capacity becomes free. Until then, its output may find none for a replica.

**Test.** `test_regenerated_versions_precede_restored_reservations`. The tester's script failed in 2 of 3 runs before, and in 0 of 3 after.

**That fix lost outputs,** as another independent tester (a model) found. After a rolling restart every reservation is a restored one, so second replicas took the
capacity of a dead node's pending regenerations. 4 to 6 versions had no copy, and were lost when the workers closed (3 of 3 runs). While a node is dead and not removed, such
a replica now takes no other reservation. The stall above therefore remains beside a dead node, and that case of its test is an expected failure.
`test_regeneration_after_a_rolling_restart.py` is the tester's script. It still failed in 2 of 112 runs. In the one that was examined, the space had taken 26 plain versions, the most of any run.
Their repairs filled the two remaining nodes, and one output had no copy while another had two. Repairs were known to take the capacity of lost versions, but only if the workers failed too.
So the unchanged case is an expected failure, and a second one stops at 23 plain versions (48 of 48 runs pass, and 0 of 3 without the fix).

## Membership does not show whether regenerations are pending

An independent tester (a model) found that the last fix errs in both directions.

- `node-remove` directly after a death allowed second replicas to take the reservations again. 4 or 5 of 34 outputs got no copy, and were lost when their workers closed.
- Without `node-remove`, they never could. After an equal node had replaced the dead one, 1 to 6 regenerated versions stayed under-protected beside its restored reservations.

**Fix.** If the map has a dead node, removed or not, the node that refuses such a replica asks all shards for their status. The replica may take reservations once
no version is unavailable. The answer holds for one `failure_timeout`, and only for the same dead incarnations. A shard that does not answer counts as having such a version.
A lost version counts too, because its workers may return, but not after `node-remove`, since it may stay lost for good. No message or format changes.

| Alternative | Result |
| --- | --- |
| The version's own shard decides | Not built: the pending regenerations can be another shard's. |
| `RecipeStatus::has_regenerations` | Not built: it is soft state, empty on a new leader and while an input is unavailable. The health counts reflect the requested map. |
| `node-remove` waits for the regenerations | Not built: it leaves the second fault. |

**Cost.** While a node refuses such replicas, it sends each shard up to four status requests per `failure_timeout`. After a drain or `node-remove`,
these replicas now also wait for the regenerations that a later restart causes, if only reserved capacity is left.

**Test.** `test_outputs_are_readable_after_one_failure[23-True]` and `test_regenerated_versions_take_replicas_on_a_replacement_node` failed before.
The case of `test_regenerated_versions_precede_restored_reservations` with a dead node now passes. Repairs can still take the capacity of a lost version.
