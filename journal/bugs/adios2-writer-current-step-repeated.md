# An ADIOS2 writer's CurrentStep returned 0 twice

**Found by:** An independent tester (a model).

**Symptom:** Before `BeginStep` it gave 0, 0, 1, and BP5 gives 0, 1, 2.

**Cause:** It advanced at `BeginStep`, as SST's does.

**Fix:** It advances at `EndStep`, unless the engine replaces another type.

**Cost:** None.

**Test:** `tests/adios2_engine/test_metadata.py`, `test_current_step_of_a_writer_between_steps`.
