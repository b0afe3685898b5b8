# Durable streams fragmented the disks of a restored space

Found by an independent tester (a model). Five nodes with 32 MB of RAM and 128 MB of disk held an object of 100 MB and 2,900 durable ones
of 50 kB. The checkpoint did not restore into an equal space.

**Cause.** [Durable streams came first](restore-order-of-durable-streams.md), and filled the disks evenly, so no two kept 100 MB.
The earlier order, large objects first, failed 6 of 6 times with three nodes, 80 MB and 1,500 durable objects. Placement compares free
RAM, which a durable replica does not use up, so two disks filled while the third was half empty.

**Fix.** Objects that cannot stay in RAM, above seven eighths of the arena, come first, with only those versions that must commit before them: the stream's earlier runs
and the name's earlier versions. Durable streams follow, and a restored durable replica goes to the candidate with more free disk.
Both cases restored in every try, and so did six objects of 20 MB beside 1,200 durable ones.

The first threshold was half of the arena. A tester (a model) found that an object of 17 MB, which fits in 32 MB of RAM, then spilled with its
name's earlier versions and took the disks from a durable stream, in 6 of 7 tries. That case is now a test too.

Another found that seven eighths fails with two objects of 26 MB on three such nodes: one of the four replicas needs a disk. So the threshold is half of the arena
if the replicas above that outnumber the nodes. Those of durable streams do not count: a third tester showed that they brought the earlier failure back.

**Cost.** This remains a heuristic for bin packing. A space whose disks are nearly full of large objects can still need larger ones.

**Test.** `test_restore_of_oversized_objects.py`. The case of five nodes failed with durable streams first, and that of three with large objects first.
