# A regeneration waited behind its own client's put

Found by an independent tester (a model). The put waited for quota, which only the reader of the regenerated version
could free.

**Cause.** Regenerations entered the commit order of their name.

**Fix.** They have their own order and client id, in the client and on the node.

**Cost.** None.

**Test.** `test_regeneration_beside_blocked_put.py`.
