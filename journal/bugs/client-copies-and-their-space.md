# Copies of a client joined another space, or did not fail over

**Found by:** An independent tester (a model).

**Symptom:** A forked client of a deleted space put into the space that replaced it. An unpickled
client waited for its dead node.

**Cause:** A copy knew only the connect options.

**Fix:** It also carries a checksum of the space's token, accepts no other space, and uses any node.
An unpickled client connects at its first call, like a forked one.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_client_lifetime.py`.
