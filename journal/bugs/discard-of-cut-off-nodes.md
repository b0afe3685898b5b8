# `down --discard` skipped nodes that it could reach or name

Suspected in a code review, and reproduced by `test_discard_of_cut_off_nodes.py`, whose two tests failed before the fix.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A node that only the coordinator could not reach kept its data directory. | A discard gave up after the first missing reply, and so never used the relays of a [plain `down`](down-across-a-cut-link.md). | It tries one relay for a node that nobody suspects, if the timeout allows. |
| A cut-off node with its own copy of the space directory kept running with its data, and the command printed no warning. | The command named only nodes with a process record in its own directory. | It also names the members that the coordinator reports as unconfirmed. |

**Can the space come back?** Not through a shared directory: its token is gone, the node exits when it notices that, and a new space uses other data directories.
Cut-off nodes with their own copies remain a part of the old space until they are stopped. If no node answers, nothing tells the command of them.
The exit code stays 0, because a discard must succeed after a host has failed for good.

**Cost.** A discard across a cut link takes one more round trip, or half of `failure_timeout` more if the relay fails too.
