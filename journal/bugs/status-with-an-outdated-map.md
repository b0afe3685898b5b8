# `status` showed dead nodes as up just after a partition

Found by `test_only_the_minority_side_of_a_partition_dies_and_it_rejoins`, which failed once. A node of the minority answered `status` as the partition ended.
It showed every node as up in its first incarnation, and every version as protected, although two nodes had been declared dead.

**Cause.** The list of nodes came from the local map at the start of the call. The leaders' answers arrived after the partition, and so did the end of the suspicions.

**Fix.** The controller's answer has its epoch. The node awaits that map, and then applies its deaths and rejoins to the list.

**Cost.** One field in a reply. A node that has rejoined during the call is shown as not having answered.

**Test.** `StaleStatusTest`, which failed without the fix. The older test is unchanged.
