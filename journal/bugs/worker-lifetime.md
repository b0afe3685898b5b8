# A worker left too early, or never

Found by an independent tester (a model). A closing worker gave up after one report had failed for 3 s, so its
dependent versions kept one replica. `rostrum worker` ran on after `down --discard`.

**Cause.** The worker took every failure of a report as the end of the space while it was leaving, and none
otherwise.

**Fix.** After a failed report it probes its connection. A leaving worker stays while a node answers, and any
worker stops if the space was deleted.

**Cost.** `close` takes 5 s instead of 3 s in a stopped space, and up to 60 s if the recipe's shard has no
leader.

**Test.** `test_worker_lifetime.py`.
