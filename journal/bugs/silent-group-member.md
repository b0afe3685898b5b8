# A silent group member kept its names

**Found by:** A fault test of an earlier release, repeated by an independent tester (a model).

**Symptom:** A frozen member, or one on a dead host without a node, kept its names until the quota
filled.

**Cause:** A node ended a session only when its socket closed.

**Fix:** A client that joins a group sends heartbeats from a thread. After three times
`failure_timeout` without one, the node closes its subscriptions. A TCP timeout was rejected,
because a frozen process's kernel still answers. A running member that stops polling keeps its
names, as documented.

**Cost:** One thread in a client with a group subscription. A member that is paused for 12 s, as in
a debugger, loses its names, and its unacknowledged versions are delivered again.

**Test:** `tests/regressions/clients/test_silent_client_links.py`.
