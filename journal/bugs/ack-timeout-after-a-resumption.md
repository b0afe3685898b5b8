# `ack_timeout` was wrong after a resumption

Found by an independent tester (a model). Some held events never expired after a failed node. An event that had expired and was
parked counted as held again, so `group retry` parked it undelivered.

**Cause.** The leader inferred the held events from the client's position: at most 16 of a name, none with `start="latest"`, and
including those that had expired on the old node.

**Fix.** A resumption lists the held events with their ages, and the skipped positions apart. An expiry is withdrawn in the next
poll reply. An event that is overdue at a resumption cannot be parked by it.

**Cost.** See [the design](../held-event-table.md).

**Test.** `test_ack_timeout_never_expires_after_a_node_failure.py`, `test_retry_does_not_deliver_after_a_node_restart.py`.
