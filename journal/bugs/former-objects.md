# The last copy of a regenerated version was deleted

Found by an independent tester (a model). Its holder returned with a read error, or with the object of an earlier
regeneration.

**Cause.** The shard knew only the first and the current object, and ignored an unreadable offer.

**Fix.** A version remembers up to 64 further objects. While it has no readable copy, the holder of an unreadable one keeps it
([how](undecided-offers.md)).

**Cost.** One stored field.

**Test.** `test_unreadable_original_copy.py`, `test_twice_regenerated_version.py`.
