# Two backlogged streams took the next stage's reserve

Found by an independent tester (a model). After a training stall, two equal streams left 5.4 MB of the 10 MB per node,
and the 7 MB model never fitted.

**Cause.** Each stream counted the same free bytes as its eighth.

**Fix.** A put leaves an eighth of the sum of all streams, each counted up to the size of its own. A small stream's
threshold stays low. The count of copies keeps its own rule.

**Cost.** Several equal streams fill 89% of a space, not 94% or more.

**Test.** `tests/regressions/capacity/test_two_backlogged_streams.py`.
