# A client with short polls stayed with an isolated node

**Found by:** A code review by an independent tester (a model).

**Symptom:** A loop of `poll(0)` received no event while its node was cut off from the others.

**Cause:** A client learns of its node's isolation from a ping, and pinged only after a silence. The
node answered each poll at once.

**Fix:** A ping precedes a poll if the last one is older than the suspicion timeout.

**Cost:** At most one small request per 0.4 s from a client that polls.

**Test:** `tests/regressions/clients/test_silent_client_links.py`.
