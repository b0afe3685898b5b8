# The holes of pack files counted against the disk after a restart

Found by an independent tester (a model). A node with 20 MB in sparse files of 200 MB refused puts until its scan ended.

**Cause.** The start counted `st_size`.

**Fix.** It counts `st_blocks`. The scan still lists the holes as dead ranges, so the first ranges that are punched in such a file free nothing.
`SEEK_DATA` cannot replace that: it also skips ranges that are allocated but unwritten.

**Cost.** None. The scan still reads the holes.

**Tests.** `test_sparse_packs_refuse_puts_after_a_restart.py`, `PackCompactorTest.HolesTakeNoCapacityAfterARestart`.
