# A deletion ended subscriptions without events for their undelivered versions

Found by a code review. A subscription that lagged, or waited for a step, ended as if it had received everything.

**Cause.** Events derive from the shard's names, which a deletion frees. The leader also dropped the registration.

**Fix.** Outside a group, a lagging name's cursor records its latest version. The registration now outlasts the
deletion without the stream's patterns, and each such cursor yields one `retired` event.

**Cost.** One more lookup per commit and subscription. A name that waits for its step keeps its cursor.

**Rollbacks.** An independent tester (a model) lost these events with a rollback in another stream of the subscription: the node
discards its queue and registers again, without the deleted patterns. The new registration now inherits the positions of the one that it replaces,
scans them in steps, and reports what the node lacks. That costs one scan per registration after a deletion. Keeping the node's queue instead
would miss the events that it had no credit for, and could deliver data that was rolled back before the deletion.

**Open.** The cursors are soft state, so a change of leader or node between the deletion and the poll still loses the
events. So do names that a new registration has not scanned yet. Keeping the names in the log instead has no bound, because a shard does not
know the subscriptions that are disconnected. A group gets no such events: its acknowledgements are deleted too, and
`event.ack()` would raise `NotFoundError` in loops that now end normally.

A put with an unknown outcome could also commit after the deletion. That [was fixed later](put-after-a-deletion.md).

**Test.** `test_events_of_a_deleted_stream.py`, in which three tests failed before and those of the open cases are expected to fail, and
`SubscriptionTest.DeletionReportsTheBacklogAndNoVersionOfTheSuccessor`.
