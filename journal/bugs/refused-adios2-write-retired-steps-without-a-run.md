# A refused ADIOS2 `Write` retired steps of a stream without a run

Found by an independent tester (a model), in the fix that makes `Write` wait for unread steps. A Python producer had put steps with 2, 2, 1 and 1 names, and no run. A writer of two ranks
failed with "has not read all steps", but steps 2 and 3 had retired.

**Cause.** Without a run, every version is listed as pending, so none counted as unread before the fence. The first run then took the writer's rank count as its `name_count`, and rolled back the steps with fewer names.

**Fix.** Without a run, every unacknowledged version counts, and `Open` waits for them before it begins a run, also in a closed stream.

**Cost.** One more request for each count.

**Test.** `test_refused_write_keeps_the_steps_of_a_stream_without_a_run`.
