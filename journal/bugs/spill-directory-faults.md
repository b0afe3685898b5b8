# Faults of the spill directory needed an operator

Found by a code review. One spill file whose `stat` failed prevented the start of its node. After the
directory was deleted, the disk counted as failed until a restart.

**Cause.** The listing failed as a whole, and only the start created the directory.

**Fix.** Such a file counts as unreadable, and its size is read with each retry. The probe creates the
directory.

**Cost.** One `mkdirat` every 3 s.

**Test.** `tests/regressions/capacity/test_spill_directory_faults.py`.

**Undone.** The probe no longer creates a deleted directory. Two fault tests of 0.2 require that the deletion is reported as a disk error, and
their fault would have had to change. The node's replicas are replaced either way.
