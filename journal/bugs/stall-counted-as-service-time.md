# Members that had stalled once stayed idle for 15 s beside a backlog

Found by a code review, and seen in `test_refused_puts_make_idle_members_look_busy.py` once the plans of refused puts were gone: a restarted member had 16
versions waiting while others were idle, and the backlog lasted 24 s after the stall.

**Cause.** A stall of 19 s entered the service time of the next version. The member looked eight times as slow, so it got no work, and had no sample that
could correct the figure until `ForgetOutdatedSpeeds` dropped it.

**Fix.** A sample counts as at most twice the longest of the member's last seven. Those are kept unclamped, so a second long time counts fully. While a
member is stalled, its busy time shows that, as before.

**Cost.** A member that becomes over twice as slow is measured one version later.

**Result.** The backlog lasted 10 s instead of 24 s, in one run each. The limit is about 8 s.

**Test.** `GroupBalancingTest.MembersThatHaveStalledOnceTakeTheirShareAgain`.
