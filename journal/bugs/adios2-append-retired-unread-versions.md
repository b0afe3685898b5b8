# ADIOS2's Append retired unread versions

**Found by:** An independent tester (a model).

**Symptom:** A group had consumed rank 0's name and lagged on rank 1's. After the writer restarted
with `Append`, all unread versions of rank 1 had retired.

**Cause:** The engine took `RetiredError` from `begin_run` for "all steps are consumed", and rolled
everything back. It only means that each step has one retired version.

**Fix:** The run begins with `max_kept_step`, which keeps every complete step, readable or not. The
guess and its loop are deleted.

**Cost:** A lost step now stays, and its reader gets an error.

**Test:** `tests/adios2_engine/test_writer_restarts.py`,
`test_append_keeps_the_unread_versions_of_partly_consumed_steps`.
