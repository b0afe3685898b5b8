# A recovered shard called an intact, complete step incomplete

Found by an independent tester (a model). A shard was recovered from a log with all its versions of a step, but without the record that completed it. A group retired the step unread.

**Cause.** The shard received only the current record, which lists the last steps to complete, and called its other pending steps incomplete.

**Fix.** The shard gets the last 1,024 complete steps with the record. An older pending step counts as complete, which never retires anything. The pending steps of a replaced run, which all used to count as complete, get their verdict too.

**Cost.** One more request for each stream whose record is behind. The list of all streams now has only their revisions.

**Test.** `test_recovery_makes_an_intact_complete_step_incomplete.py`.
