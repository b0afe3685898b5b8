# A hung worker kept a regeneration open

Found by an independent tester (a model). A worker that had raised once never got the task again, and hung workers never
made a version lost.

**Cause.** A job did not end while any worker ran it.

**Fix.** Overdue workers count neither as running it nor as candidates.

**Cost.** A version whose regeneration is overdue for `worker_timeout` reads as lost until it ends.

**Test.** `test_regeneration_beside_hung_worker.py`, `test_hung_workers.py`.
