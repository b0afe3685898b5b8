# Several late ranks exceeded the reserve for lagging names

Found by an independent tester (a model). One early rank of eight filled a space of 36 steps, and the run
never completed four.

**Cause.** Lagging names shared about 5% of the space, whatever `name_count` and `keep_steps` were.

**Fix.** A coordinator whose node is about half full learns the run's `name_count`. For a name that is ahead,
each holder then leaves its part of k + 2 steps of the other names. Applying that to every put would deadlock
ranks in step in a space of few steps, so a name near the average count is exempt. Such a name can still take
the reserve of a slower one.

**Cost.** From half full, a node asks for a stream's run once a second, and in a run for its usage too. Near
the reserve, a put needs up to five lookups.

**Test.** `tests/regressions/capacity/test_many_late_ranks.py`.
