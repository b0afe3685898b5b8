# A drain could remove the only copies in files that were not scanned

Found by a code review. After the grace period, a node that could not read a spill file finished its drain, and its removal made the loss of those versions final.

**Cause.** `CheckDrained` trusted the node's answer to the loss detector, which gives up after 8 times `failure_timeout`.

**Fix.** While a file is unscanned and any version has no readable replica, the drain waits. Waiting for the scan alone would never end for a bad disk, which is
the usual reason for a drain.

**Cost.** An unrelated lost version delays such a drain until it is retired.

**Test.** `test_drain_waits_for_unreadable_spill_files.py`.
