# A rollback waits behind a put that it keeps

Found by an independent tester (a model). A client has asynchronous puts of the steps 5 and 6 of one name waiting for a full shard, or
for a quota after a failover. Its `retire_after_step(..., 5)` fails as unavailable, without effect.

**Cause.** The call waits for the outcome of step 6, and a shard decides that put only after step 5, which waits for the capacity that the call would free.

**Fix, without a failover.** If every attempt of step 6 has been answered, none can commit later, so it needs no decision. The client ends such a put once its retry waits for one
that the call keeps. A large put waits at its node instead, which now ends the attempt if the shard has lacked memory for an earlier put.

**Cost.** A removed put also ends with `BackpressureError` if it waits to be retried for another reason than capacity.

**After a failover.** An attempt of step 6 is then unanswered. Deciding step 6 first makes the id of step 5 expire. Ending the wait of step 5 too fails a put that the rollback
keeps, before its timeout. Ending step 6 in the client alone lets that attempt commit after the rollback, as in
[a failed fix](removal-after-a-failover.md). Rolling back first and again afterwards would remove the versions that other clients put in between.

**Fix, after a failover.** The client asks the shard to cancel step 6 out of order. The shard adds a row to the put history under a key of its own, which decides nothing and
makes no id expire. An attempt of step 6 still waits for step 5, and is then refused. The client ends the put at the reply.

**Cost.** One lookup per commit, and one log entry per cancelled put. When the row leaves the deduplication window, it makes the client's older ids of that name expire. A kept put
that has an unanswered attempt and still waits then, after 20 s and 16,384 puts, ends with an unknown outcome.

**Test.** `test_removal_behind_a_kept_put.py`, in which `test_rollback_in_a_full_shard` and `test_rollback_under_a_quota_after_a_failover` failed before, and
`CancellationRefusesOnePutAndKeepsTheOrderOfTheOthers`.
