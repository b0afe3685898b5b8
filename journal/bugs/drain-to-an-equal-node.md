# A drain of a full node to an equal, empty one did not finish

Found by two independent testers (models): near `--max-copies`, with a `keep_last` stream that was created after the nodes had filled,
and in a space whose bytes two streams had filled in turn. The versions stayed protected.

**Cause.** A drain's replicas had the threshold of a repair. So the new node left free what the later stream had taken on the old
node, or had not needed there.

**Fix.** A drain's requests name the draining holder. A node that is empty at such a request admits that node's replicas as
`kRestoration`, until it is asked for any other repair. This state does not expire, or a pause between two requests would stop the drain.
Treating every drain so would take the next stage's reserve on the remaining full nodes too.

**What failed.** My first version lowered only the reserve for retaining streams. It passed the first case, but left the thresholds for bytes, which stop the second.

**A regression of the second version.** It also applied to a smaller node. A tester (a model) replaced two of three full nodes by smaller
ones. Both drains finished by taking the next stage's reserve, and the space could not drain. The empty node now asks the draining one for its
limits, and keeps the threshold of a repair if one of its own is lower, or if there is no answer.

Another tester (a model) found that comparison too exact: the default `--disk` follows the free space, so equal hosts failed it. It now allows 1/128
(`test_drain_with_default_disk.py`, the tester's script).

**Cost.** That request. A target that already holds a replica of a put keeps the threshold of a repair too, for which
`test_drain_to_an_equal_node_that_has_taken_a_put` is the expected failure. The comparison does not
cover a filesystem that has less space than `--disk`.

**Test.** `test_drain_to_an_equal_node_beside_a_later_retaining_stream`, `test_drain_of_full_node.py` and `test_drain_of_a_full_node.py`.
