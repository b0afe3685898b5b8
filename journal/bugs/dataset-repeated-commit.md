# The repeat of a failed commit counted another batch

**Found by:** A code review by an independent tester (a model).

**Symptom:** Behind a prefetcher, the repeat acknowledged an untrained batch.

**Cause:** Each commit counts one step, before it sends anything.

**Fix:** The commit after a failed one counts none.

**Cost:** None known.

**Test:** `tests/cluster/programs/torch_cases.py`,
`test_repeat_of_a_failed_commit_counts_no_further_batch`.
