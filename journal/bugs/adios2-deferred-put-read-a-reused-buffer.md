# In place of SST, a deferred Put read a reused buffer

**Found by:** An independent tester (a model).

**Symptom:** A block of 4 MiB or more arrived with another variable's data, or crashed the writer.

**Cause:** The engine kept the program's pointer, as BP5 does. SST copies at every `Put`, and BP5
does with a memory selection.

**Fix:** It copies at once wherever the selected engine does.

**Cost:** One more copy of such a block, and memory for it.

**Test:** `tests/adios2_engine/test_replaced_engines.py`, and `test_exchange.py` for the memory
selection.
