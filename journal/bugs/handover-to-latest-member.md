# A member that started at the latest versions took another's backlog

Found by an independent tester (a model). 195 of 400 versions went to nobody.

**Cause.** A handover checked only that the target would repeat nothing.

**Fix.** It also waits while the target would skip a version that is due to the owner.

**Cost.** None.

**Test.** `test_backlog_beside_latest_member.py`.
