# One damaged bit in an upload changed the acknowledged bytes of another object

Found by an independent tester (a model), whose router flipped one bit of the object id in a chunk's header. Ids are consecutive, so the chunk was written
into the open `allocate` of another client, which computes its checksums at the commit. A get then returned the mixed object without an error.

**Cause.** No checksum covered `BulkHeader`. An earlier fix had only repeated the chunk's index.

**Fix.** Every bulk header ends with a CRC-64 of its other fields, which is checked before any lookup. It replaces the repeated index. The id of a detour's
source has none: node ids are 64-bit hashes, so a damaged one names no node.

**Cost.** 8 bytes and a 40-byte checksum for each chunk of at least 256 KiB, and a new wire format.

**Tests.** `BulkFrameTest.EveryDamagedBitOfAHeaderIsDetected`, `test_damaged_upload_header_changes_another_object.py`.
