# An interrupted put blocked its name

**Found by:** An independent tester (a model).

**Symptom:** After Ctrl-C in a put that waited for quota, a smaller put to the name failed.

**Cause:** The client aborted a reservation only after the node's reply.

**Fix:** It aborts at once, and the node cancels a pending reservation. A put that has sent its
commit, as one of up to 64 KiB does at once, sends `CancelCapacityWait` instead. It can still commit
if it needs no further wait.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_asynchronous_put_order.py`.
