# One cut link made `down` refuse puts until its timeout

Found by an independent tester (a model). The node that served `down` could not reach one other node. The command held the space in
its stopping phase for 10 minutes, and then failed.

**Cause.** It gave up only on a suspect or dead node, and nobody suspects a node that the others reach.

**Fix.** After a missing reply, the next request goes through a random node that has answered; direct and relayed attempts alternate.
Nodes behind a relay stop first. Treating the node as failed would have left it running, with its replicas unsaved.

**Cost.** Such a `down` takes about half of `failure_timeout` longer.

**Test.** `test_down_across_cut_link.py`, which failed before the fix.
