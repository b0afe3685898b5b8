# A refused replacement made a node unreachable by name

Found by an independent tester (a model). The node resumed from a pause after its replacement had started, and before that had joined.

**Cause.** A process must write its contact before it joins, and nothing restored the previous one.

**Fix.** The refused process restores the contact and the process record. In case it is killed first, or has joined and died, the member
rewrites both at a rejoin, and when it finds another process in its contact for 4 s.

**Cost.** Each node reads its contact every 12 s.

**Test.** `tests/regressions/launch/test_refused_replacement_makes_a_node_unreachable.py`
