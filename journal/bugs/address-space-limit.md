# Nodes crashed under `ulimit -v`

Found by an independent tester (a model). With 400 MiB, all nodes aborted or got SIGSEGV during spill or the flush.

**Cause.** Stacks of 8 MiB and malloc arenas of 64 MiB took the address space that the budget had given to buffers. I
did not trace the SIGSEGV.

**Fix.** Under a limit, threads get 1 MiB stacks and share one arena per GiB. At least 160 MiB of the limit is excluded
from the budget, so a node refuses a smaller one at its start. A failed allocation, as under strict overcommit, still
aborts.

**Cost.** More contention in malloc under a limit.

**Test.** `tests/regressions/capacity/test_address_space_limit.py`.
