# Consumers did not learn of what a recovery had lost

Found by an independent tester (a model). After `recover`, a name that only the lost entries had got no `lost`
event, and an archive forgot it. `list_unacknowledged` omitted the skipped numbers of every name.

**Cause.** Events, listings and archives visit the shard's names, and the backlog had only versions with a
record.

**Fix.** A subscription to an exact name gets the `lost` event without a record. A node that offers a copy to
a recovered shard sends its name, and the shard adds a name that it lacks, so patterns and archives find it.
The backlog lists the last number of each skipped range, which reads as lost; a consumer could never iterate
over all 2⁴⁰.

**Cost.** `StreamDataset` raises `LostError` once per name of a recovered shard, unless it has `skip_lost`. If
neither an entry nor a copy of a name survives, nothing in the space has its text, so no pattern reports it,
and it reads as not found after an import. An archive would have to mark its whole stream as recovered, which was not built.

**Why no pattern can report such a name.** Take two histories that differ only in the name of one put, `field/1` or `field/2`, made while the survivor is stopped. The put writes only to the
other nodes, whose disks are then lost. The survivor's disk and the space directory have the same bytes in both histories, so a subscription to `field/*` gets the same events in both,
and cannot have the right name in each. Reporting every possible name is no answer. The put would have to wait for the stopped node, which breaks the tolerance of `f` failures, or for
the space directory, whose hang would then stop the first put of every name.

**Test.** `test_runs_after_recover.py`. `test_pattern_reports_a_name_without_a_surviving_copy` is an expected failure for that reason.

**A name that never existed.** A code review suspected this, and `test_acknowledgement_adds_no_name_to_patterns` reproduced it. An acknowledgement of an exact name's
`lost` event needs a row, and that row made listings, patterns and archives report the name, also if it was never put. The row is now
unconfirmed, and hidden from them, until a put or an offered copy. Patterns in a recovered shard cost one more lookup per name.

`retire --lost` omits the skipped numbers, as `ls --versions` does. That is unchanged: they have no row, hold no capacity and fail no checkpoint,
and reading them as retired would hide the loss.
