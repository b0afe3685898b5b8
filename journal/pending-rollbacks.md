# The event of a timed-out rollback followed a later put

Found by an independent tester (a model). The consumer discarded that live version.

**Cause.** A rollback spares later puts, but has its event only after its retirements.

**Fix.** A leader holds the matching events from the moment that the call reads its clock, until the rollback applies or
has made no progress for a quarter of `failure_timeout`. This is soft state, so a longer delay or a change of leader
still reorders them. Closing that needs a logged prepare phase that can also abort the rollback. Delivering spared
versions again would break P3.

**Cost.** After a call that fails early, matching events wait up to 1 s.

**Test.** `test_rollback_events.py` covers the case without a fault.
