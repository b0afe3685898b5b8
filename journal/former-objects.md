# The last copy of a regenerated version was deleted

Found by an independent tester (a model). Its holder returned with a read error, or with the object of an earlier
regeneration.

**Cause.** The shard knew only the first and the current object, and ignored an unreadable offer.

**Fix.** A version remembers up to 64 further objects, and takes an unreadable copy back if it has no other.

**Cost.** One stored field. While two objects of a version both have only unreadable copies, the batch with the second
offer waits.

**Test.** `test_unreadable_original_copy.py`, `test_twice_regenerated_version.py`.
