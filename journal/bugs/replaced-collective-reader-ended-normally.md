# A replaced collective reader ended normally

**Found by:** An independent tester (a model).

**Symptom:** Of two ADIOS2 readers with one group, the first got `EndOfStream`, no step and no
error, after the second had consumed the stream.

**Cause:** Only an acknowledgement checked the fence.

**Fix:** Before a collective reader's subscription ends, it reports a step that cannot exist, which
fails with `FencedError` if it has been replaced. This is in the library, so it covers every
language.

**Cost:** One log entry for each collective reader's end.

**Test:** `tests/regressions/steps/test_replaced_collective_reader_ends_without_error.py`, and
`tests/adios2_engine/test_reader_ranks.py`.
