# A rollback waits behind a put that it keeps

Found by an independent tester (a model). A client has asynchronous puts of the steps 5 and 6 of one name waiting for a full shard, or
for a quota after a failover. Its `retire_after_step(..., 5)` fails as unavailable, without effect. This is open.

**Cause.** The call waits for the outcome of step 6, and a shard decides that put only after step 5, which waits for the capacity that the call would free.

**Options, none built.** Deciding step 6 first makes the id of step 5 expire. Ending the wait of step 5 too fails a put that the rollback
keeps, before its timeout. Ending step 6 in the client alone lets an earlier attempt commit after the rollback, as in
[a failed fix](removal-after-a-failover.md). A complete fix needs a refusal in the shard that does not order the client's other puts.

**Test.** `test_removal_behind_a_kept_put.py` is expected to fail.
