# `poll` closed a temporary subscription

**Found by:** An independent tester (a model).

**Symptom:** `client.subscribe(pattern).poll(10)` returned `None` at once.

**Cause:** `poll` deleted the last reference first, so that a traceback would not keep the member.

**Fix:** It deletes the reference only when it raises.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_client_lifetime.py`.
