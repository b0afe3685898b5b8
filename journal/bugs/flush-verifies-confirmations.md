# A flush deleted the last intact replica

Found by an independent tester (a model). With one silently damaged disk, SIGTERM onto small disks lost 7 to 12 versions
that had an intact spilled copy.

**Cause.** The partner confirmed a synced copy without reading it.

**Fix.** It verifies the header and data first, and does not exit while such requests arrive. The asking node requests
only about as many bytes as it has not written.

**Cost.** While a partner is short of space, a node reads up to that partner's unwritten bytes, and exits up to 0.6 s
after its last request.

**Test.** `tests/regressions/capacity/test_flush_beside_damaged_disk.py`.
