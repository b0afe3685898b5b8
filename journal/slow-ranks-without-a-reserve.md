# Slow ranks that still get no reserve (open)

**Found by** a code review.

**Symptom.** In a full space, a slow rank gets backpressure until its timeout in two cases.

1. A group acknowledges a fast rank's versions on arrival, while `keep_steps` or another group retains them. With several groups, this takes a second fast rank, behind the first.
2. The stream has `keep_steps` and no group, and the slow rank puts one name at steps that the others omit.

**Cause.** In the first case the fast rank [counts as lagging](lagging-name-with-a-pending-step.md), and takes the reserve. In the second, the name has a
pending step, and does not.

**Tried.** [Excluding every name with a pending step](lagging-names.md) aimed at the first case, but extended the second to streams with groups.

**Tests.** Expected failures in `test_slow_rank_with_keep_steps.py`.
