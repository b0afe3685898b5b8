# Shuffled acknowledgements blocked the consensus loop

Found by an independent tester (a model). Acknowledging 400,000 versions of one name in random order took steps of 0.6 s, and caused elections.

**Cause.** A log entry had 512 acknowledgements, as if each took constant time. Out of order, each moves a part of the name's version ids and of the group's ranges.

**Fix.** The leader counts those moves when it divides a batch into entries. `VersionSet::InsertRange` also extends a range in place, where it moved the later ones twice. That still left steps of 120 ms, so a member now also ends its batch of 64 entries after 5 ms.

**Left.** The total is still quadratic. A chunked list would cure that, but every reader of a name's versions takes them as one span.

**Cost.** One clock read for each applied entry, one lookup of the name for each acknowledgement of a batch, and more entries for shuffled ones.

**Tests.** `LargeAcknowledgementTest.BatchThatMovesManyRangesTakesSeveralEntries`, and the large `test_shuffled_acks_of_a_long_name_cause_elections.py`.
