# A failed ADIOS2 Open discarded the steps of a running writer

**Found by:** A code review.

**Symptom:** A second writer was killed in `Open`. The first continued and ended normally, but its
earlier steps were gone.

**Cause:** The rollback was a call of its own, before `begin_run`.

**Fix:** Only `begin_run` rolls back, and it fences first.

**Cost:** An `Open` that discards steps uses two run ids.

**Test:** `tests/adios2_engine/test_writer_restarts.py`,
`test_writer_is_fenced_before_its_steps_are_discarded`.
