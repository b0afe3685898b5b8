# A put that could never fit waited for its timeout

Found by an independent tester (a model). A put of 75 MB into three nodes of 100 MB ended with backpressure after its whole timeout, so a program that retries never ended.

**Cause.** A refusal for size looked like any other refusal.

**Fix.** After a refusal, and after asking the shard whether an earlier attempt has committed, the coordinator compares the size with the limits that the members would have
if all were up and empty. Above all of those, the put is an invalid argument. With `keep_last`, or in a restore, only a node's whole capacity counts, since those may exceed the limit.

**Wrong guess.** The first version also refused an object that only the smaller failure domains keep out. `test_put_is_refused_when_only_one_failure_domain_has_capacity` requires
backpressure for that, which enlarging one of them resolves.

**Cost.** Such a put no longer waits for larger nodes to join. A refused put sums the map's capacities every 4 s.

**Test.** `test_object_that_can_never_fit_waits_for_its_timeout.py`.
