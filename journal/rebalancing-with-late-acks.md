# New members receive nothing while one acknowledges late

Found by an independent tester (a model). A member acknowledged each version when the next arrived, and three new
members stayed idle.

**Cause.** A name moves only when all that its member has received is acknowledged, which never happens.

**Fix.** None. Two designs were considered, and neither built. Moving the name with its unacknowledged version delivers
that twice. Moving only the later versions leaves it unacknowledged for ever, because its member waits for the next one.
No version is lost or delayed as it is.

**Cost.** The group stays unbalanced.

**Test.** `test_rebalancing_with_late_acks.py`, an expected failure.
