# Puts took the capacity for repair at a resume

Found by an independent tester (a model). With one empty disk, 2 to 23 versions stayed under-protected.

**Cause.** Only a node that joined a running space reserved its capacity. Counting the disks' excess alone did not make
the reproduction pass.

**Fix.** A node without spill files reserves during a cold start too, up to the size of the live versions.

**Cost.** Puts have less capacity on such a node until 2 s after the cold start.

**Test.** `tests/regressions/capacity/test_resume_with_empty_disk.py`.
