# `down` failed needlessly during a repair

Found by an independent tester (a model). While a version awaited repair, `down` exited with 7 because of a
silent node that held nothing.

**Cause.** It judged by the counts of each stream, not by what the silent nodes hold.

**Fix.** While the space is stopping, each shard lists the nodes that hold a replica. The others need not
confirm, unless a version is unavailable or lost.

**Cost.** None.

**Test.** `tests/regressions/launch/test_down_during_repair.py`
