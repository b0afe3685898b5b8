# One table of a member's held events

## The problem

A group member's position for a name meant three things: the node has sent these versions, the application holds the unacknowledged
ones, and `start="latest"` has skipped them. The client, the node and the shard's leader each lowered their own copy. After a
resumption the leader rebuilt the held events from the position, at most 16 of a name and with the next delivery's count.

Independent testers (models) found about twenty bugs that came from this: gaps after a second nack, nacks that returned and did
nothing, tasks that were parked without a delivery, and slots of `max_in_flight` that stayed taken. `bugs/` has each one.

## The invariant

An unacknowledged version is parked, deliverable, or listed in a live client's table. So each version up to a member's position is
listed, acknowledged or skipped at the start, and a position falls only when a listed event is withdrawn.

## The design

| Part | Has | Does |
| --- | --- | --- |
| `HeldEventTable`, in the client | The positions, the skipped positions, and each received event: buffered, returned, nacked or released | Owns the list. Sends all of it at a resumption, and a `DeliveryReport` of the changes with each poll. It does no I/O. |
| `DeliveryTable`, on the node | A copy, by delivery id | Lists each event that leaves it in the next poll reply, as finished, repeated or untracked |
| `DeliveryMonitor`, on the node | The pending checks | Applies reports and `ack_timeout`. Asks the shard with `FindFinishedEvents` wherever a notice may have been missed. |
| `Subscriber`, on the leader | A flag for each name that the node lists as held | Gives such a name back to its holder, and restores the claim, so that it reports acknowledgements again |

- Both sides number the events of the poll replies consecutively, so no id is sent with an event.
- A report says which events no poll has returned. It lists them, since a stalled download lets later events overtake it.
- A nack is recorded before it is sent. The next poll and every resumption repeat it, until the event is withdrawn. Once a node has
  accepted it, a repetition cannot park the version, or it would undo `group retry`. The same holds for an event that is already overdue at a resumption.
- After a nack the client releases its buffered later versions of the name, and those that arrive before the withdrawal. So `poll` never waits for the nack's outcome.
- A nack that would repeat returned versions first asks the shard whether the event is acknowledged, because the reply to an `ack` can overtake its notice. It waits for the answer: going ahead after a timeout repeated versions in the model test, and a shard without a leader delivers nothing anyway.
- If another member has been sent the name, a nack lowers only its sender's position, and parks nothing.
- A recovery can lose acknowledgements, which breaks the invariant from below. A member then registers with the gaps between its listed events, and the leader names the first that is unacknowledged. Events from before the recovery count as gaps too: the first attempt spared them, and hung when the client had acknowledged one and had not polled since.
- Without task options a node tracks 65,536 events, so that a member which never acknowledges does not grow. The nack of an older one adds it again with the next report, under an id that both sides have withdrawn.

## Options that were rejected

| Option | Why not |
| --- | --- |
| Refine each inference: compare versions when dropping buffered events, restore more than 16, always lower the position at a nack | Each leaves the others. The last lets the nack of an acknowledged version repeat its successors. |
| Send the number of returned events | Events are returned out of order. |
| A delivery id in `Event` | It changes four language bindings. The name, the version and `delivery_count` identify the entry. If a new leader has reset the count, an outdated nack can match a repeat, which only repeats it again. |
| Keep deliveries in the shard's log, as JetStream does | A log entry for each delivery, on the main job's path |
| After a recovery, rewind every name of the shard | The client does not know a name's shard, and would repeat that at each later resumption. |
| Let the leader check the gaps at every registration | Only a recovery can reopen a gap, and a page would cost a further lookup for each name. |

## Cost

For each event the client adds and removes one map entry, and no longer updates a second table of positions. A poll reply has one integer for each
acknowledged event of a group. The index by name exists only after the first nack, and the timers only with `ack_timeout`. With `ack_timeout` or
`max_deliveries`, the client sends a notice when `poll` returns an event. After each registration, a member checks its held events, 1,024 in a request.

One Python member drained 150,000 one-byte versions of 64 names from three local nodes, with `ack_many` for each 500 (10,000 versions with `ack_timeout`).
The builds alternated three times, on a busy machine; the first is 76eaf298. The figures are microseconds per event.

| Subscription | Before | After |
| --- | --- | --- |
| No group | 23.4, 16.9, 20.5 | 18.5, 16.8, 19.7 |
| A plain group, twice in each run | 34.2, 30.0, 32.4, 29.0, 35.0, 36.9 | 30.5, 29.5, 30.3, 30.7, 31.4, 31.3 |
| A group with `ack_timeout` | 57.6, 70.0, 58.5 | 73.8, 106.5, 92.8 |

## The model test

`subscription_model_test.cc` runs the real table, nodes and leaders on the simulated network. Its applications hold many events, return them out of
order, and nack over half of them, some after their acknowledgement. It adds leader changes, suspicions, evictions, resumptions, replaced members,
`start="latest"`, a deletion, lost and returning versions, parking and recoveries. It checks each returned event for a gap or a repeat without a cause. At
quiescence it compares each table with the application's record and the shard's acknowledgements. At the end, polling must finish every version and end every member.
The other simulated subscription tests, and the system simulation's clients, use the same table.

CI runs 120 seeds. A run of 3,000 found three faults, in about 1 of 70 seeds together, and passes since their fixes: the two wrong guesses above, and an older
hang, in which a returned version kept a member with `start="latest"` from handing over the backlog that it had skipped.
