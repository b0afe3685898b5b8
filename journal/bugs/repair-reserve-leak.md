# The repair reserve was never released

Found by an independent tester (a model). After a staggered resume, an empty space took 55% to 70% of what it took
before, and a full one never drained.

**Cause.** A deferred version that retired or became protected stayed in the backlog, so the leader renewed its reserve
for ever.

**Fix.** The retry ends such a repair. It costs nothing.

**Test.** `RepairTest.StopsReservingCapacityForADeferredVersionThatRetires`.
