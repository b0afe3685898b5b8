# One silent bulk connection blocked a call

**Found by:** An independent tester (a model).

**Symptom:** With one pooled connection's packets dropped, a put failed after 30 s.

**Cause:** A transfer had no stall timeout while its node answered pings on another socket.

**Fix:** It has ten times the usual one, which grows with each attempt. A stall also closes the
pooled connections.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_silent_client_links.py`.
