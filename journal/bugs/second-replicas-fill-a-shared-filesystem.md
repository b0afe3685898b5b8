# A flush filled a shared filesystem with second replicas

Found by an independent tester (a model). Ten nodes wrote 163 replicas of 130 versions, and lost up to 14 of them.

**Cause.** A node compared the free space with its own replicas, times the nodes of its host. So each took the whole filesystem for its own.

**Fix.** With `--spill-dir`, it compares the free space with the RAM of all nodes. Multiplying its own bytes by the node count would still let a nearly
empty node conclude that there is enough. A node that is short also waits before its second replicas until the free space has stopped falling, since the
nodes that still write first replicas need not be its partners. Asking every node would take four million messages at 2,000 nodes.

**Limits.** That wait ends after twice `failure_timeout`, because other users write to the filesystem too.

**Cost.** Such a flush takes from 0.8 to 8 s longer.

**Test.** `test_flush_wastes_a_shared_filesystem_on_second_replicas.py`.
