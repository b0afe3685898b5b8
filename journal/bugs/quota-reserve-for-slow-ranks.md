# A fast rank took a whole quota

Found by an independent tester (a model). The slow rank could never complete the step that the consumer awaited.

**Cause.** The ledger admitted puts in their order of arrival, to the last byte.

**Fix.** In a run, a name with a version above the newest complete step leaves the others enough for the retained steps
and one more. Acknowledgements play no part, so ranks in step can still fill the whole quota. Without a run the number
of names is unknown, and nothing is reserved.

**Cost.** A rank runs less far ahead, and a put near the quota needs one more lookup.

**Test.** `tests/regressions/capacity/test_slow_rank_under_quota.py`.

**A regression of the first fix.** A tester (a model) showed that the reserve could be the whole quota, so names with
different periods, or one omitted step, blocked a nearly empty stream. It is now at most half, and applies only to a
name that exceeds an equal share of the quota and its retained versions plus two. The largest size is also kept across
runs. `tests/regressions/capacity/test_uneven_run_under_quota.py` shows these.
