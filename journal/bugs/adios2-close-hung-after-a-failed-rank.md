# An ADIOS2 writer hung in Close after one rank had failed

**Found by:** A code review.

**Symptom:** One rank's `EndStep` failed, and every other rank then waited in `Close` forever.

**Cause:** Only the failed rank knew of the failure, and skipped the barrier.

**Fix:** The ranks gather their results after each put, after the last flush and after connecting,
so all raise the error.

**Cost:** One all-gather of a byte. The engine calls the communicator's virtual function, because
only some builds of ADIOS2 export the templates around it.

**Test:** `tests/adios2_engine/test_writer_ranks.py`,
`test_failed_put_of_one_rank_fails_every_rank`.
