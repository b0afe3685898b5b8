# An ignored nack repeated a later version

Found by an independent tester (a model). After the nack of an acknowledged event and a node's restart, the next version arrived
twice.

**Cause.** The client lowered its position whatever the node answered.

**Fix.** Only a withdrawal lowers a position. The node asks the shard before a nack repeats returned versions.

**Cost.** One read barrier for such a nack.

**Test.** `test_ignored_nack_repeats_a_later_version.py`.
