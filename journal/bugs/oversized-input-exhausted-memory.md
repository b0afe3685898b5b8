# Oversized input exhausted the memory before its refusal

**Found by:** An independent tester (a model).

**Symptom:** Under `ulimit -v`, an array of 300 MB in `attrs` raised `MemoryError`, and `rostrum put` ran out of memory for a file above 1 TiB.

**Cause:** Arrays were converted to lists before any check of their size, and a file that could not be mapped was read whole.

**Fix:** Their elements are counted first, and a file's size is checked first. A mapping that fails for lack of memory is an error.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_oversized_input_exhausts_memory_before_its_refusal.py`.
