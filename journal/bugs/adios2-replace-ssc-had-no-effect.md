# `--replace ssc` had no effect after an IO without MPI

**Found by:** An independent tester (a model).

**Symptom:** The program silently used ADIOS2's SSC, so nothing was replicated.

**Cause:** ADIOS2 registers SSC when it first receives a communicator, which replaced the engine's
entry.

**Fix:** The preloaded library interposes that registration, and repeats its own after it. Repeating
it at each IO would miss a communicator that is first passed to `Open`.

**Cost:** None.

**Test:** `tests/adios2_engine/test_replaced_engines.py`,
`test_ssc_is_replaced_after_an_io_without_mpi`.
