# `status` counted a domain whose only working node was draining

Found by an independent tester (a model). With six nodes in three racks, one node was draining when the other node of
its rack died. `status` stated that the space survived one more rack failure, after which a put timed out.

**Cause.** The draining node [votes again](drain-beside-failure.md), so every group had working voters in three racks.
`survivable_failures` took those for the racks that take replicas, but a draining node takes none.

**Fix.** While a node drains, `survivable_failures` leaves `f + 1` domains with a working node that is not draining. If
that is fewer than `f` failures, a problem names the drain.

**Options.** A first version counted every node that is up. That misses a second case, reproduced with real processes
before the fix: the other node of the rack has a failed disk, `status` states one survivable failure, and after it a
durable put is refused. So the count omits the same impaired nodes as the count of voters. Giving replicas to the
draining node would keep the protection, but changes placement, claims and repair, and was not tried.

**Elsewhere in `status`**, by reading. Replicas and recipe workers on a draining node also count. They work until the
node stops, so those counts are right.

**Cost.** A script that waits for `survivable_failures` during a suspended drain waits until a node returns or joins, or
the drain is cancelled.

**Tests.** `SuspendedDrainTest`.
