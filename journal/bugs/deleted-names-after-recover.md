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

**Open: forgotten deletions.** A code review noted that beyond 1,024 deletions, each further one changes the tag of every undeclared stream.
`test_copies_after_forgotten_deletions.py` confirms it: one deletion between the put and the offer hid the name in most runs. Its case with five is expected to fail.

A fix was tried and reverted. It accepted every copy of a stream that has no deletion of its own in the map. That revealed the name, but
`test_names_of_a_forgotten_deletion_stay_deleted` then received a `lost` event for a deleted name, so it exchanges one wrong answer for another.

An exact answer for the last 1,024 deletions needs an ordered tag. The epoch and its recovery generation do not fit in 20 bits, and a truncated one would accept old copies. A count of the forgotten
deletions would do, but must be added to the map, the shards' logs and snapshots, and the saved stream table. Neither was built.

**Open: a put that is open during the deletion.** An independent tester (a model) allocated an object, deleted and created its stream, and committed. The object has the tag of its allocation, so after
`recover` its copies reveal no name. `test_copy_reveals_a_name_whose_put_was_open_during_the_deletion` is expected to fail.

A fix was tried and reverted. The coordinator refused to commit an object with an outdated tag as *unavailable*, so the client repeated the put with a new id. That test passed, but
`test_commit_after_a_deletion_needs_no_second_copy` failed on one node with shared memory, with `BackpressureError`: the client pins the first copy. It would bring back [a failure without any fault](put-after-a-deletion.md)
to remove one beyond `f`. A new id for the existing copies would need a message that renames them on every holder and in their spill files, which was not built.
