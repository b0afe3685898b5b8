# Retired small objects kept their capacity after a resume

Found by an independent tester (a model). With `--ram` above `--disk`, successive jobs got backpressure at 100%, 100%, 54% and 38% of the usable capacity.

**Cause.** A recovered replica has to stay on disk, and its rewrite got no block while the flush had left the files above `--disk`.

**Fix.** The rewrite of a sparse block with such replicas may exceed the limit by that block's size.

**Limits.** A block that is less than half retired is still not compacted.

**Cost.** The files can grow by up to 32 blocks before they shrink.

**Tests.** `PackCompactorTest.SparseBlocksOfAFlushAboveTheDiskLimitAreFreed`, `test_retired_small_objects_keep_their_capacity_after_a_resume.py`.
