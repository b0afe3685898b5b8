# A commit during a fetch acknowledged an untrained batch

**Found by:** A code review.

**Symptom:** A commit that ran while a prefetching thread took a batch could cover one batch too many.

**Cause:** The ledger records a batch before the counter does, and the commit compared their sizes.

**Fix:** The ledger keeps the index of its first batch, and compares that with the trained count. The
counter counts a batch only after it has recorded the receiver.

**Cost:** None known.

**Test:** `tests/cluster/programs/torch_cases.py`,
`test_commit_during_the_fetch_of_a_batch_counts_no_further_batch`.
