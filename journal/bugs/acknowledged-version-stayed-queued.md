# An acknowledged version stayed in the queue

Found by an independent tester (a model). A member received a version that another client had acknowledged out of order. A hung
member kept a name whose first waiting version was acknowledged.

**Cause.** The node marked only the versions up to a notice's floor, and never offered a name whose first entry was marked.

**Fix.** It marks the notice's own range too, and offers a name by its first unmarked entry. Removing marked entries would advance
the delivered position past earlier ones.

**Cost.** None.

**Test.** `test_member_receives_a_version_that_its_group_has_acknowledged.py`,
`test_hung_member_keeps_a_name_behind_an_acknowledged_version.py`.
