# Gets timed out on a node that reached no holder

**Found by:** A fault test of an earlier release, repeated by an independent tester (a model).

**Symptom:** With two cut links, every get through that node timed out, although other nodes reached
both sides.

**Cause:** Nobody suspected the holders, and they were the only sources.

**Fix:** After a failed read, the node probes the holders. If none answers and one is still
responsive, a random peer fetches the version, and the node reads that copy.

A partial read asks its node for the whole object after three failed attempts.

**Cost:** Each such get takes about 5 s. The peer and the reader's node need free RAM for the object;
without it, the get still times out.

**Test:** `tests/regressions/clients/test_silent_client_links.py`.
