# The second fastest rank took the reserve of a quota

Found by an independent tester (a model). With three rank speeds, a run deadlocked under a quota of 11 times
its need.

**Cause.** A name below an equal share of the quota could take the whole reserve, which is smaller than that
share.

**Fix.** A name may take only its share of the reserve: with its first versions, or with its last ones below
the equal share. The second range keeps names with different periods running in a tight quota. The reserve has
one more step.

**Cost.** A fast rank runs one step of all names less far ahead.

**Test.** `test_second_fastest_rank_leaves_the_slowest_its_share` in
`tests/regressions/capacity/test_uneven_run_under_quota.py`.
