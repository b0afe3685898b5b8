# `down` took a replaced process's record for its successor's

Found by an independent tester (a model). A paused process got SIGTERM after its replacement had joined. Later, `down` succeeded although
the replacement was cut off with the only replica.

**Cause.** Readers tested only whether a file of the node's name existed.

**Fix.** The record [names its process and incarnation](../records-name-their-process.md), which every reader compares with the contact, and
`down` with the map. A superseded process writes none.

**Cost.** One more file is read for each record.

**Test.** `tests/regressions/launch/test_down_succeeds_beside_a_replaced_node.py`,
`SpaceDirectoryTest.ShutdownRecordVouchesOnlyForItsProcess`
