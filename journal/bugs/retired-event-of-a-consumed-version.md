# A member got `retired` events for versions that its group had consumed

At 1,000 nodes, members of a stream with `until_consumed` received 43 `retired` events.

**Cause.** A node had queued the event, and then the version was acknowledged elsewhere and retired: by another member after a suspicion, or by `client.ack`. The failed read became a `retired` event.

**Fix.** Shards report acknowledgements to the name's member, whose node drops those events. If a read finds a version retired, in the node or in the client, it first asks the shard whether the group has acknowledged it.

**Test.** `test_member_gets_no_event_for_what_its_group_has_acknowledged`.
