# A flush gained no space from small redundant replicas

Found by an independent tester (a model). About 300 of 3,379 versions of 20 KiB were lost, although one copy of each
fitted.

**Cause.** Small objects share blocks, and the node exited before compaction began.

**Fix.** The flush evicts file by file, and syncs the rest of each block to a new one before it frees the old. It keeps
512 KiB free to start that, until its last attempt. Spill pauses meanwhile. Moving the blocks to RAM would need no
space, but a SIGKILL would then lose copies that the node has confirmed.

**Cost.** The remaining objects of those blocks are written twice.

**Test.** `tests/regressions/capacity/test_flush_of_small_objects.py`.
