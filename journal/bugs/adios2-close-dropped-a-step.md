# ADIOS2's Close dropped a step that a rank had not begun

**Found by:** An independent tester (a model).

**Symptom:** With Open, Put, Close and no data on one rank, the reader got no step, or `Close` hung.
An output with only attributes was lost.

**Cause:** Only the ranks that were in a step ended it.

**Fix:** `EndStep` and `Close` begin with an all-gather of which call each rank is in. A closing
rank adds an empty version to a first step, or to one that all ranks end by `Close`. If others call
`EndStep` for a later step, all ranks fail: that rank may have left its loop on an error, and the
step would look complete without its blocks.

**Cost:** One all-gather of a byte.

**Test:** `tests/adios2_engine/test_writer_ranks.py`.
