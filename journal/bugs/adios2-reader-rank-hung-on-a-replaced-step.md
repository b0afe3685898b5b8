# A rank of an ADIOS2 reader hung on a replaced step

**Found by:** An independent tester (a model).

**Symptom:** A new writer replaced the step that rank 0 had just received, and ended below it. The
other ranks waited for it forever. Without a group, a step that retired at that moment ended the
reader with an error.

**Cause:** The other ranks waited for rank 0's step on their own, and no rank learned of another's
failure.

**Fix:** The ranks look the step up without waiting, and gather whether all have its metadata. If
not, and rank 0 finds it gone too, all continue with the next delivery. `BeginStep` and `Close` also
gather which call each rank is in, so a step that one rank has failed to read or has abandoned is
not acknowledged, and no rank waits for it. Without a group, a `Get` of a retired step still fails,
since nothing retains it, but the reader may continue.

**Cost:** Three all-gathers of a byte for each step, in place of one barrier. A reader's `Close`
always waits for the other ranks, as with SST.

**Test:** `tests/adios2_engine/test_reader_ranks.py`.
