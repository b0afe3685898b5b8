# An earlier ADIOS2 writer closed the stream of its successor

**Found by:** An independent tester (a model).

**Symptom:** If `Close` came within milliseconds of another writer's `Open`, that writer's first
`EndStep` failed with "closed stream".

**Cause:** The run and the closure are in different Raft groups, and were checked and changed in two
calls. The new writer reopened before its fence.

**Fix:** Each attempt of the closure checks the run after it has learned its `known_change_count`.
The new writer always reopens after its fence, which either undoes the closure or makes it check
again.

**Cost:** One more read in `Close`, and one more stream change in `Open`.

**Test:** `tests/adios2_engine/test_writer_restarts.py`,
`test_close_of_an_earlier_writer_does_not_close_the_new_run`.
