# Listing a long name's backlog timed out

Found by an independent tester (a model). When 64 ranks called `list_unacknowledged` on a name with a million outputs, every call timed out.

**Cause.** The listing shared its request with exports, so each call encoded the sequence of every live version, 25 MB, in one step of the consensus loop.

**Fix.** Only the reader of a cut asks for the history, from its own copy of the shard. The live ranges are found by a galloping search.

**Left.** The listing still reads each version's step state, in one step.

**Tests.** `ShardStoredSizesTest.ListingOfALongNameHasOnlyItsRanges`, and the large `test_backlog_of_one_long_name_cannot_be_listed.py`.
