# Fast ADIOS2 ranks filled the space with incomplete steps

**Found by:** An independent tester (a model).

**Symptom:** With one slow rank, the reader got 1 of 60 steps in a space that holds nine, and both
sides waited forever.

**Cause:** `EndStep` made no rank wait for a slower one.

**Fix:** It returns once every rank has put. A plain barrier would hang after one rank's error, so
it gathers the results.

**Cost:** Each rank's `EndStep` lasts as long as the slowest one's, as with BP5 and SST, and no put
starts before all ranks have called it.

**Test:** `tests/adios2_engine/test_writer_ranks.py`, `test_fast_ranks_do_not_fill_the_space`.
