# ADIOS2's Write retired unread steps

**Found by:** A code review.

**Symptom:** A program that always opens with `Write` discarded, at each restart, the steps that its
reader had not reached.

**Cause:** The engine copied the semantics of a file, which `Write` truncates.

**Fix:** `Open` waits up to `OpenTimeoutSecs` for the groups, before and after its fence, and
otherwise fails. See [the design](../adios2-open-and-unread-steps.md).

**Cost:** A job that ignored an unread stream now needs `rostrum stream delete`, or
`AppendAfterSteps=0`.

**Test:** `tests/adios2_engine/test_writer_restarts.py`, the two tests named `test_write_...`, and
`test_random_restarts_conserve_unread_steps`.
