# An ADIOS2 reader ended while its writer waited for it

**Found by:** An independent tester (a model), in the change of `Open`.

**Symptom:** After a job had closed the stream with unread steps, the next job's reader got those
and `EndOfStream`. Its writer then had no reader.

**Cause:** `Open` with `Write` reopened the stream only after its wait.

**Fix:** A closed stream has no writer to protect, so `Open` fences and reopens first. If the wait
times out, it closes the stream again.

**Cost:** A writer that is killed in that wait leaves the stream open, as after any crash.

**Test:** `tests/adios2_engine/test_writer_restarts.py`,
`test_reader_of_a_closed_stream_continues_with_the_waiting_writer`.
