# An ended member was not listed

Found by an independent tester (a model). A member whose last task hung blocked its group, and could be neither shown nor evicted.

**Cause.** It left the assigner at its end, although it stayed registered with the shards.

**Fix.** While it holds versions, it keeps reporting as ended, and the assigner gives it nothing.

**Cost.** Its reports continue until it closes.

**Test.** `test_ended_member_blocks_the_group_and_cannot_be_evicted.py`.
