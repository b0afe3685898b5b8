# A forked process accepted another process's batch id

**Found by:** An independent tester (a model).

**Symptom:** The commit retired a different, untrained batch.

**Cause:** A fork copied the random first id.

**Fix:** The progress and the DataLoader are kept by process id.

**Cost:** A child no longer continues where its parent was; it starts from the acknowledgements.

**Test:** `tests/regressions/clients/test_forked_rank_accepts_a_foreign_batch_id.py`.
