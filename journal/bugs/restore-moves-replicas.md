# A restore failed while one failure domain had free capacity

Found by an independent tester (a model). The checkpoints of 3 of 30 random full spaces with two or three streams did not restore into
an equal space. No data was lost.

**Cause.** One node coordinates a restore and takes a replica of every version until it is full. Placement of the others compares free RAM, and
ignores the number of copies. The last free capacity could therefore be on one node, where a version needs two.

**Fix.** After a restored put has been refused, its node, if it is full, moves replicas that the restore has committed there to other nodes, until it can admit
the object. The shard swaps each pair of replicas in one log entry, as for overflow. The target admits the replica with the reserve of a restored one,
and recognizes such a move by `replaces` together with `time_until_overdue`, so no message changed. Order and placement are as before.
Replicas from before the restore never move: a failed import would otherwise leave them in other nodes' reserves.

**Tried and reverted.** Placing both replicas on the nodes with capacity for the most objects of that size, by bytes, disk bytes and
copies. Even filling leaves a remainder on every node that fits no large object, so three checkpoints restored less often than before.

| Restores of 43 checkpoints of full spaces | Failed |
| --- | --- |
| Before | 20 of 129 |
| Placement on the emptiest nodes | 16 of 153 |
| Moves after a refusal | 12 of 129 |

Forty of the spaces were random, with 3 to 6 nodes, two or three streams and objects of 1 kB to 19 MB. Three were the tester's.

**Still open.** A restore can fail if no tier has enough capacity for the last large objects, if the free capacity is in the coordinating node's own
rack, or if that node holds only small objects in shared blocks on its disk. The tester's case of 6 MB objects beside durable ones of 50 kB failed
with both changes, and its case near `--max-copies` with three racks still fails at times.

**Cost.** The coordinating node keeps 16 bytes per restored local replica until a minute after the restore.

**Test.** In `test_restore_of_full_space.py`, `test_replicas_move_to_the_only_node_with_free_copies`, and
`test_large_volatile_objects_fit_beside_small_durable_ones`, which is expected to fail.
