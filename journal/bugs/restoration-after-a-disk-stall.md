# A short disk stall left the replacement of a full node under-protected for good

Found by `test_full_space_is_repaired_once_its_capacity_is_back`, which failed once in CI, after [two earlier causes](restoration-faster-than-spill.md) had been fixed.
The nodes logged nothing after a shard had returned to the restarted node. 1,800 repetitions under load passed.
With the nodes' filesystem frozen for 0.5 to 3.5 s during the repair, 11 of 440 failed, in the ways below. The log from CI does not say which one it met. The first was the most frequent, and needs a stall just after that change of leader.

| Cause | Fix | Test |
| --- | --- | --- |
| A node counted as restoring only for 2 s after it joined, and while requests kept arriving. A shard whose log had stalled asked later, and met the threshold for ordinary repair. Its notices did not help, because they stop after a refusal. | A node that replaces one node keeps the lower threshold until it admits a put, for up to 30 times `failure_timeout`. | `FullSpaceRepairTest.ReplacedNodeIsRestoredAfterTheLogsHaveStalled` |
| In such a pause the node accepted overflow from its full peers, which then refused the repairs that no longer fitted. Seen once, and inferred from the nodes' counters. | It declines overflow for the same time. | None of its own. |
| The unused tail of a pack file was punched before the file existed. The punch failed, and was not repeated. This wastes disk space for puts too. | The punch awaits the creation. | `RestorationTest.TailOfAPackFileIsFreedAlthoughItsCreationIsSlow` |
| Restorations stopped waiting for spill, and took a file and a further sector each: once overflow had begun to move replicas, which then did not count as unwritten. | They count. | `RestorationTest.PendingMovesCauseNoFilePerObject` |
| The same, once the disk seemed hung. The files stayed if it resumed at that moment. From reading. | The node suspends spill and refuses the copy, as it did after the first write to such a file. | `RestorationTest.HungDiskCausesNoFilePerObject` |
| The same, after sources had sent nothing for 1 s. From reading. | They wait for 5 s. | `RestorationTest.StalledSourcesCauseNoFilePerObject` |

Each test fails without its fix. The original test is unchanged. With the fixes, 1,176 repetitions with a frozen filesystem passed.

**Cost.** A restarted node takes no overflow until its first put, or for two minutes by default. A restoration behind an open allocation can wait for 5 s instead of 1 s.

**Not changed.** Puts that wait in a full space can still take the capacity of a late shard's repairs. Those follow as versions retire.
