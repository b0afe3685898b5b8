# An interrupted put blocked its name

**Found by:** An independent tester (a model).

**Symptom:** After Ctrl-C in a put that waited for quota, a smaller put to the name failed.

**Cause:** The client aborted a reservation only after the node's reply.

**Fix:** It aborts at once, and the node cancels a pending reservation.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_asynchronous_put_order.py`.
