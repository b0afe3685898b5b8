# A deleted stream kept its events on the node

Found by an independent tester (a model). A member with `max_in_flight` hung after a deletion, and a task of a recreated stream
was parked before its first delivery.

**Cause.** The node dropped the stream's patterns, but still delivered its queued events, which no acknowledgement could free.
Their failures had no epoch, so they counted against the successor.

**Fix.** At a deletion the node discards the stream's queued events and withdraws the held ones. A failure carries its event's
epoch.

**Cost.** See [the design](../held-event-table.md).

**Test.** `test_member_hangs_after_its_stream_is_deleted.py`, `test_task_of_a_recreated_stream_is_parked_undelivered.py`.
