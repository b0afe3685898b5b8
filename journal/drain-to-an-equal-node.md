# A drain of a full node to an equal, empty one did not finish

Found by two independent testers (models): near `--max-copies`, with a `keep_last` stream that was created after the nodes had filled,
and in a space whose bytes two streams had filled in turn. The versions stayed protected.

**Cause.** A drain's replicas had the threshold of a repair. So the new node left free what the later stream had taken on the old
node, or had not needed there.

**Fix.** A drain's requests name the draining holder. A node that is empty at such a request admits that node's replicas as
`kRestoration`, until it is asked for any other repair. This state does not expire, or a pause between two requests would stop the drain.
Treating every drain so would take the next stage's reserve on the remaining full nodes too.

**What failed.** My first version lowered only the reserve for retaining streams. It passed the first case, but left the thresholds for bytes, which stop the second.

**Cost.** A drain to an empty node that is too small takes its reserve for the next stage. The `2f` other domains keep theirs. A target that
already holds a replica of a put keeps the threshold of a repair.

**Test.** `test_drain_to_an_equal_node_beside_a_later_retaining_stream` and `test_drain_of_full_node.py`.
