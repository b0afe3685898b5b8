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

## What remains

The expected failure with two fast ranks failed for another reason than it stated. The second rank was stopped after 5 steps, as intended, and
the test never repeated its refused put, so no step above 4 could complete. It now repeats that put when the others reach its step, and passes on
unchanged code. So did two fast ranks of 4 to 32 at speed ratios from 1 to 20, apart from the second case below.

| Case | Why it stays |
| --- | --- |
| Over four sevenths of the ranks are fast, and so near the average. The slow ones need more than the reserve for lagging names. | Until a slow rank puts, these are also the puts of one process whose other names have a longer period, and that needs the capacity to reach them. A reserve for the missing names, estimated as `name_count` less the total count divided by the name's own, would move the deadlock to that case, in a space of few steps or with small slow names. It is an expected failure. |
| One fast rank of 24 on three nodes blocked the rest in 2 of 4 runs. | The reserve was intact, but placement follows free RAM. Two nodes filled while the third had 9.6 MB free, and a version needs two. The reserve has only one step of slack for that. More would stop a fast rank earlier in every space, and I did not change the placement of all puts for it. |
