# A deletion ended subscriptions without events for their undelivered versions

Found by a code review. A subscription that lagged, or waited for a step, ended as if it had received everything.

**Cause.** Events derive from the shard's names, which a deletion frees. The leader also dropped the registration.

**Fix.** Outside a group, a lagging name's cursor records its latest version. The registration now outlasts the
deletion without the stream's patterns, and each such cursor yields one `retired` event.

**Cost.** One more lookup per commit and subscription. A name that waits for its step keeps its cursor.

**Open.** The cursors are soft state, so a change of leader or node between the deletion and the poll still loses the
events. So does a rollback in another of its streams, which discards the node's queue and registers again, as do names that a new registration has not scanned yet. Keeping the names in the log instead has no bound, because a shard does not
know the subscriptions that are disconnected. A group gets no such events: its acknowledgements are deleted too, and
`event.ack()` would raise `NotFoundError` in loops that now end normally.

A put with an unknown outcome can still commit after the deletion, as after any other call. Refusing it needs the client's
epoch in each commit, since a paused node can learn the new map before it reads the old request. A client does not know the current
epoch, so its first put after each deletion would be refused and copied again. That was not built.

**Test.** `test_events_of_a_deleted_stream.py`, in which two tests failed before and that of a group is expected to fail, and
`SubscriptionTest.DeletionReportsTheBacklogAndNoVersionOfTheSuccessor`.
