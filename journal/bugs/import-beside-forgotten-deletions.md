# An import failed because other streams were deleted

Found by an independent tester (a model). The import of an undeclared stream failed with "was deleted during the import" after 1,024 other deletions.

**Cause.** For a stream without an entry, the map only knows the newest deletion that it has forgotten.

**Fix.** The import registers the stream first, as a closure does. Advancing the import's epoch with its lease would not cover a paused command.

**Cost.** The stream takes one of the map's 4,096 entries until it is deleted. In a space that has none left, the import runs as before.

**Test.** `test_import_fails_beside_deletions_of_other_streams.py`.
