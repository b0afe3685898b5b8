# `up` omitted a node that had rejoined after `node-remove`

Found by an independent tester (a model). Two paused nodes were removed, rejoined by themselves and took
replicas. After `down` and `up`, versions with both replicas there were unreadable.

**Cause.** The rejoin undid the removal in the cluster map only. The mark in the space directory was deleted
only at the start of a process.

**Fix.** After a rejoin, a node that finds itself marked writes its contact again, which deletes the mark. It
keeps checking for one failure timeout, because the command writes the mark after the removal commits.

**Cost.** Ten file lookups per rejoin, off the event loops.

**Test.** `tests/regressions/launch/test_up_after_rejoin.py`
