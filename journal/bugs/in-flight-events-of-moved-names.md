# `max_in_flight` stopped counting the events of names that had moved

Found by an independent tester (a model), in histories with failures of nodes and leaders: a member at its limit received a further event.

**Cause.** The member's node counts its events, and learns of their acknowledgements from the shard that has granted their name to the member. When the
name went to another member, after a suspicion or a late registration with a new leader, the node forgot them. A new node learned only of those whose names came back.

| Option | Result |
| --- | --- |
| The shards report the held events to a new node, which delivers nothing until all have | The first fix. It derives them from positions, so it misses moved names, members that started at `latest`, and all but 16 events of a name. One shard's election stalled the member. Removed. |
| The client alone counts | It does not see acknowledgements by other clients or processes, and a client that stops polling at its limit also misses rollbacks and the end. |
| The node keeps counting, and the client passes its events to the next node | Chosen |

**Fix.** An event whose name has left stays in the node's ledger as *detached*. The client lists the events that it has received, and the node replaces that list once half
of it is outdated. A new node starts with them as detached. While a poll is at the limit, the node asks the shards about the detached events, at once and then every 100 ms.

**Cost.** Without a fault, at most one list entry for each delivery, and no further request. After a failover, one request to a shard before a member whose list is full gets an event.

**Test.** `MovedEventTest` has three causes and four ways to end the count. `test_max_in_flight_after_a_leader_change.py` has the real client.
