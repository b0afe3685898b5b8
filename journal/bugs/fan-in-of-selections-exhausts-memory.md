# Many readers of one selection exhausted the memory of all its holders

Found by an independent tester (a model). 150 readers of half of one array made each holder grow by 7.4 GB. Under a memory limit both holders aborted, and the
version was lost.

**Cause.** Every request gathered at once. Only the outbox had a bound, and beyond it the bytes waited in replies.

**Fix.** Requests wait in order for a budget of 64 MiB, and keep their part until the bytes have been downloaded or written to the socket. The reader's node
has the same budget for the bytes that pass through it. See [Reads under overload](../reads-under-overload.md).

**Cost.** Readers that are paused delay the other selections of their holders by 1 s for each 64 MiB that they had requested.

**Tests.** `test_fan_in_of_selections_ends_every_holder.py`, `ReadBudgetTest`.
