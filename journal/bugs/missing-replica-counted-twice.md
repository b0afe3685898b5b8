# Two holders counted one missing replica

**Symptom.** After a change of a shard's leader, a version that had relied on lineage took the capacity of three or four replicas until it retired.

**Cause.** The target of a move or a conversion derived the holders' counts from its request. A conversion that began during a move kept the move's source,
so both counted the missing replica, which no longer existed. A move that ended during a conversion left the count on a node that got no notice.

**Fix.** The target looks the version up after its offer, and notifies the holders that the shard lists then. `MissingReplicasTest` fails without that.
