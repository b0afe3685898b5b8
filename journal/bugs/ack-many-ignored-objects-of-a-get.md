# `rostrum_ack_many` ignored the objects of a get

**Found by:** An independent tester (a model).

**Symptom:** It returned `ROSTRUM_OK`, and the versions stayed retained.

**Cause:** Such an object has the type of an event, and no group, so the client skipped it.

**Fix:** An object records whether a subscription returned it, and the call refuses any other.

**Cost:** None.

**Test:** `tests/regressions/clients/test_c_ack_many_ignores_objects_of_a_get.py`.
