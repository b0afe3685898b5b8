# A flush saved recovered or moved versions twice, and others never

Found by an independent tester (a model). With disks too small for both replicas, SIGTERM after a resume lost 12 of 54
versions. A drain had the same effect.

**Cause.** Only the end of a put assigned flush roles, so both holders took themselves as first.

**Fix.** After each offer, the shard's leader sends the roles to all holders. The role depends only on the object and
the set of holders. A node ignores changes once its last flush has begun, so it never confirms a copy that it may evict,
and two holders cannot both evict. Asking at the flush was rejected, because shards lose their majority as nodes exit.

**Cost.** One notice per holder and batch of offers. A lost notice restores the old order for those versions.

**Test.** `tests/regressions/capacity/test_flush_after_resume.py`,
`tests/regressions/capacity/test_flush_after_drain.py`.
