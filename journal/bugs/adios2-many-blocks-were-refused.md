# The ADIOS2 engine refused 60,000 blocks on one rank

**Found by:** An independent tester (a model).

**Symptom:** `EndStep` failed, although the manual allows any number of blocks. 30,000 worked.

**Cause:** Each block was an array, and an object has 4 MiB for the descriptions of its arrays.

**Fix:** If the library refuses that put, the rank packs its blocks into one byte array, with their
offsets in its metadata. A reader fetches the byte ranges in one batch, and copies the boxes.
Packing from a fixed count would have hidden more steps from Rostrum's own clients.

**Cost:** Such a step has one more copy on each side, and only the engine can read that rank's
blocks.

**Test:** `tests/adios2_engine/test_limits.py`.
