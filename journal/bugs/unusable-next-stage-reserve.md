# Small objects or views made the next stage's reserve unusable

Found by an independent tester (a model). An admitted output of 1 MiB got "no RAM or disk space" for ever.

**Cause.** Spill had filled the disk, and the free RAM was gaps in slabs, or pinned by views.

**Fix.** After such a refusal the node moves blocks from the disk into the gaps, and keeps that disk space for the
retry. A read that would pin the reserve is served over TCP into private memory. Leaving the reserve on the disk at all
times was rejected: it would keep the RAM of every node with a small disk fuller.

**Cost.** Some reads in a full space are copies.

**Test.** `tests/regressions/capacity/test_output_in_fragmented_arena.py`,
`tests/regressions/capacity/test_output_beside_views.py`.
