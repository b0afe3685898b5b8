# The last copy of a regenerated version was deleted

Found by an independent tester (a model). Its holder returned with a read error, or with the object of an earlier
regeneration.

**Cause.** The shard knew only the first and the current object, and ignored an unreadable offer.

**Fix.** A version remembers up to 64 further objects, and takes an unreadable copy back if it has no other.
The absent holders then stay listed, so that the loss detector still probes them. The simulator's checker had required a
readable copy, which is the bug; it now also accepts a quarantined one if no other is live.

**Cost.** One stored field. While two objects of a version both have only unreadable copies, the batch with the second
offer waits.

**Test.** `test_unreadable_original_copy.py`, `test_twice_regenerated_version.py`.
