# A member that started at the latest versions inherited a backlog

Found by an independent tester (a model). When a member closed, one with `start="latest"` got some of its
names, and their backlog went to nobody although a third member could have taken it.

**Cause.** The leader could not tell skipped versions from delivered ones, and even preferred the member with
the highest position.

**Fix.** A registration carries the skipped positions. A member that would skip an unacknowledged version gets
a name only if all would, and loses it to a member that joins later.

**Cost.** After a failover, such a member's positions all count as skipped, so its versions in progress can
reach a second member. A join rescans the names of a group that has had such a member.

**Test.** `SubscriptionGroupTest.NewMemberTakesTheBacklogThatTheOwnerHasSkipped`,
`test_latest_member_inherits_and_skips_backlog.py`.
