# The epoch of a new listing made live versions not found

**Found by:** An independent tester (a model).

**Symptom:** `get_many(listing, epoch=listing.epoch)` failed for a stream that had once been deleted.

**Cause:** The epoch was 0 until the first page had arrived.

**Fix:** Reading it fetches the first page.

**Cost:** The property can block and raise.

**Test:** `tests/regressions/clients/test_epoch_of_a_new_listing_makes_versions_not_found.py`.
