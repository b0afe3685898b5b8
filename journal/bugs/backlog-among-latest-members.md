# A backlog went to the member that had skipped most

Found by an independent tester (a model), in unreleased code.
If all members had `start="latest"`, the backlog of a closed one could stay undelivered.

**Cause.** Only the group's first unacknowledged version was compared, and all had skipped it.

**Fix.** The member with the lowest unskipped, unacknowledged version gets the name.

**Cost.** One more lookup per such member in each assignment.

**Test.** `test_backlog_goes_to_the_member_that_has_skipped_least`.
