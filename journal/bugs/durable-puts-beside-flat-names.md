# Each durable put visited every name without a slash

Found by an independent tester (a model). Beside 250,000 such names, 250 durable puts blocked every node until their outcomes were unknown.

**Cause.** Admission summed the holdings of durable streams by visiting all streams.

**Fix.** `CopyTable` keeps that sum, and computes it again from the declared durable streams when the map changes.

**Cost.** One lookup among the durable streams for each replica that is added or removed.

**Test.** `test_durable_puts_block_nodes_that_hold_many_flat_names.py`.
