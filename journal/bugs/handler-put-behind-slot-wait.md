# A signal handler's put waited for the call that it had interrupted

**Found by:** An independent tester (a model).

**Symptom:** While `put_async` waited for a slot, a handler's put to the same name timed out.

**Cause:** That wait ran handlers without being registered as a suspended put.

**Fix:** It is registered. Taking the slot before entering the order was rejected: the handler's put
would commit first.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_asynchronous_put_order.py`.
