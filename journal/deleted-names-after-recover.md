# `recover` revived the names of a deleted stream

Found by an independent tester (a model). A node that had missed the deletion returned after `recover`, and
its names were listed as lost.

**Cause.** The fix that records names from offered copies cannot tell whether a copy predates the deletion.

**First fix.** It ignored offers for a stream that may ever have been deleted. In such a stream, patterns omitted a name that only the
lost log had, even if a copy survived.

**Fix.** The coordinator of a put adds a hash of the stream's last deletion epoch to the high bits of the object id's counter. The shard adds
the name of a copy whose hash is that of its own map. An epoch in the descriptor would have changed the spill files, and a repaired copy would
have lost it, because the directory rebuilds descriptors from its rows. The holder's epoch would not do: it can repair an old version after the deletion.

**Cost.** An id in a stream that has been deleted takes up to 9 more bytes in messages and logs. Two deletions share a hash with a probability of 2⁻¹⁹, which
would list a deleted name as lost. A copy still reveals no name if an earlier build put it, if its coordinator had not yet received the deletion, or if the map has
since forgotten a deletion that may be its stream's.

**Test.** `test_deleted_names_after_recover.py`, whose second test failed before, and `OnlyACopyFromAfterTheLastDeletionAddsItsName`.
