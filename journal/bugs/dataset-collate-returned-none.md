# A `collate_fn` that returned `None` looped for ever

**Found by:** An independent tester (a model).

**Symptom:** One batch was read 6,684 times in 20 s.

**Cause:** `None` also meant "too few samples".

**Fix:** The batch has a flag for that, and `None` is yielded.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_collate_that_returns_none_loops_forever.py`.
