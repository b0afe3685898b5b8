# A handler's put and the interrupted put swapped timeouts

**Found by:** An independent tester (a model).

**Symptom:** The handler's put blocked beyond its timeout, or its timeout failed the interrupted
put.

**Cause:** The handler finished a copy of that put with a mixture of both deadlines.

**Fix:** The copy keeps its own deadline and outlasts the handler. Each call advances it without
blocking, until that call's deadline.

**Cost:** Ctrl-C is not noticed while that copy writes its object.

**Test:** `tests/regressions/clients/test_asynchronous_put_order.py`.
