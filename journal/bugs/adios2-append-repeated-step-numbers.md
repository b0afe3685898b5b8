# ADIOS2's Append used step numbers twice

**Found by:** An independent tester (a model).

**Symptom:** With steps 2 to 4 consumed and step 1 still held, a restarted writer delivered its next
step as step 2.

**Cause:** `begin_run` resumes from the newest readable step, which the engine took for the last
complete one.

**Fix:** With `max_kept_step`, the run follows the newest complete step. The count also survives a
run without steps now.

**Cost:** None.

**Test:** `tests/adios2_engine/test_writer_restarts.py`,
`test_append_continues_after_steps_that_were_consumed_out_of_order`.
