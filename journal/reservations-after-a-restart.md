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
