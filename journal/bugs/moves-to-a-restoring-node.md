# A move took the capacity that a replaced node needed

Found by `test_full_space_is_repaired_once_its_capacity_is_back`. In 3 of about 170 runs, the space did not
become protected again. In the one that was examined, the empty node had received one replica from a full
node, and then lacked the capacity for its own last one. The full node was still below its threshold for
repair.

**Cause.** A restoring node accepted moves. Whether overflow or compaction made this one is not known.

**Fix.** It refuses both just after it joins, and while its repairs progress.

**Cost.** Those moves wait or choose another node.

**Test.** The same test. It shows the bug too rarely to prove the fix.

The test kept failing for a [second cause](restoration-faster-than-spill.md).
