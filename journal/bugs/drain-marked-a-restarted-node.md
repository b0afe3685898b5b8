# `drain` marked a restarted node as removed

Found by an independent tester (a model). A launcher restarted a drained node as soon as it exited. In about one drain of ten, the
node then took replicas but had no contact file, and the next `up` omitted it.

**Cause.** Since [`drain` waits for the node's exit](up-just-after-a-drain.md), it wrote its mark after that wait. A poll that missed the gap between the two
processes waited 5 s, and then marked the new one.

**Fix.** `drain` and `node-remove` write the mark before any wait, and not at all if the name has a new process since the command began.
A drained process also marks itself before it exits, and the next one deletes that mark.

**Cost.** None.

**Test.** `test_drain_does_not_mark_a_restarted_node_as_removed`, which fails without the fix.
