# Every upload went to the one node that the client could not reach

Found by an independent tester (a model). If a producer's node stored no copy, and its path to the consumer's node was cut, every put timed out.

**Cause.** The consumer's node reserves first, through a relay, and so takes the upload. A client's upload takes no detour. Its abort named no cause, so each
attempt made the same choice.

**Fix.** The abort says that the upload has failed, and for 60 s the node chooses that entry node only if no other is left. It remembers every such node:
with only the last one, as for slow uploads, a cut rack would alternate with the consumer. The consumer still gets its replica, from the entry node.

**Tests.** `LargePutTest.UploadsAvoidEveryNodeThatTheClientCouldNotReach`, `test_put_without_local_copy_fails_beside_a_cut_path.py`.
