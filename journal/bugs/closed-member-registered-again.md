# A closed member joined its group again

Found by an independent tester (a model). If a member closed just after a rollback, its names moved only after 6 s, in 4 of 16 closes.

**Cause.** A rollback or a new leader makes the node register again. That request awaits a read barrier, so the notice
of the close overtook it, and the registration then lasted until its lease ended.

**Fix.** The leader remembers each unregistered attempt for a lease, and refuses its registration. A client that subscribes
again uses a higher attempt.

**Cost.** About 100 bytes per closed subscription and shard, for a lease or until the next close.

**Test.** `test_member_that_closes_during_a_registration.py`, which failed before.
