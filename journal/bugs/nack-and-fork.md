# A fork lost nacks

Found by an independent tester (a model). A forked child's nack of the parent's event succeeded and did nothing. A subscription
that continued in a child skipped the version that the parent had nacked.

**Cause.** The child had subscription id 0, which the node answered with success. It started from a second table of positions,
which nacks did not lower.

**Fix.** The client refuses the first with `InvalidArgumentError`; the node cannot, since unknown ids follow every failover. The
child continues from the one table, with its nacks.

**Cost.** See [the design](../held-event-table.md).

**Test.** `test_nack_in_a_forked_child_is_ignored.py`, `test_forked_child_skips_a_nacked_version.py`.

**Wrong guess.** That the child can take the table unchanged. An independent tester (a model) found that the parent's events took the
child's slots of `max_in_flight`. They are now exempt. They keep their timers, since only a withdrawal lowers the child's position.
Test: `test_forked_child_counts_the_parents_events_as_in_flight.py`.
