# Wrong answers that the nodes cannot detect

Found by a review of the documented limits. All are open.

## Disks that are rolled back in more than `f` domains

Take two histories. In one, every node crashes at time t and restarts. In the other, the space commits more, and then
every disk is restored from a copy of time t. The nodes start with the same bytes in both. `durability="disk"` requires
them to serve the first, so they serve the second too, and the latest version is stale.

Only a record outside the disks can tell the histories apart. A complete one puts the space directory on the path of
every commit, and makes the shared filesystem a single point of failure. A periodic one would detect older copies only,
and only if the space directory is not restored with them. It was not built.

The proof needs the space directory to be equal in both histories too. It is, unless a node starts or a stream changes after t: a put writes nothing there.
A count of each node's starts in that directory would detect a copy from before a restart, which is the case of the first test below. It would not detect the second, and was not built.

**Test.** Both tests of `test_rollback_of_every_disk.py` are expected to fail. In the second, the files of the space directory were compared once, and were the same before the copy and after the crash.

## A majority that is only cut off during `recover --accept-loss`

That majority receives the same messages as when the minority has failed, and it must serve in that case. The minority
receives the same messages as when the majority is gone, which is what `recover` is for. A lease in the space directory
would stop the majority, but also every healthy space whose filesystem hangs.

`recover` already refuses while it can find a process of a missing voter, and the majority joins the recovered space
when it reconnects. What the lost entries recorded, such as sequences and acknowledgements, exists nowhere else.

**Test.** `RecoveryTest.AMajorityThatIsCutOffStopsServingAfterARecovery`, expected to fail.

## Two recoveries without a node or space directory in common

Found by a code review. The second recovery starts from the same bytes as if the first had not happened, so it takes the same
generation, and version 2⁴⁰ + 1 repeats. A random generation would only make that rarer, since there are 4,095, and would let the
abandoned history win half of the time when its nodes return.

**An attempt, reverted.** Once the recovered controller had a map, the recovery raised the shards' generation until it was congruent to the rank of its own `space_directory_id`,
modulo the number of distinct ids. A shared directory kept its numbers, and the test passed. Two experiments showed that it is unsound:

| Experiment | Result |
| --- | --- |
| A fourth node joined while the first survivor was stopped, so the two maps differed | Both recoveries took generation 3 in one of 8 runs. |
| The node of the first recovery returned to the second | With the lower generation, the second kept serving. With the higher one, the second's node lost its membership and served nothing. Without the change, the shard had no leader in both orders. |

A space of N directories would also use up to N generations for each recovery. No choice of generations can work for every space: 4,096 nodes can each recover alone, and only 4,095 generations keep
version numbers below 2⁵³. Ordering two such recoveries needs a clock or a record that both can read.

**Test.** `test_recoveries_from_separate_directories.py`, expected to fail.
