# Ballast files took the space for the flush

Found by an independent tester (a model). 24 nodes allocated 145 MB of ballast on a filesystem with 190 MB free, and a stop lost versions without a warning.

**Cause.** Each node allocated a quarter of the one reserve, at its first spill file, which was in the flush.

**Fix.** A node allocates its share of that quarter. The share alone would be too small for a voter among 2,000 nodes, so with `--spill-dir` it also
takes twice the size of its logs. It does so with the disk's probe, so `status` sees the remaining space, and a node that never spills can save its logs.

**Cost.** With `--spill-dir`, 16 files and at least 1 MiB for each node, and a listing of the local log directory every 3 s.

**Tests.** `test_ballast_files_take_the_space_for_the_flush.py`, `SpillParentTest.ReserveFilesFollowTheSizeOfTheLogs`.
