# A slower rank crashed in an empty epoch

**Found by:** An independent tester (a model).

**Symptom:** After a closed stream had ended and rank 0 had exited, `iter()` raised a connection error.

**Cause:** The ranks agree on an empty epoch through the store, which rank 0 hosts.

**Fix:** If the store is gone and the rank itself finds the stream closed, unchanged and committed, the epoch is empty. Otherwise the error is raised.

**Rejected:** Having rank 0 wait at its exit. It cannot tell a slow rank from one that has left through `os._exit` or waits in a collective, so it would delay the end of a failed job by its timeout.

**Cost:** A crash of rank 0 after the end of the stream shows on the other ranks only at their next collective.

**Test:** `tests/regressions/clients/test_slower_rank_crashes_in_an_empty_epoch.py`.
