# In place of SSC, the ADIOS2 engine followed BP5

**Found by:** An independent tester (a model).

**Symptom:** With `--replace ssc`, a memory selection filled the wrong elements, and a reader that
kept its variable handles crashed in its second step.

**Cause:** One reader served every type. SSC and DataMan take the memory start for the buffer's
global position, and never remove a variable.

**Fix:** The engine knows the type that the program has selected. For these two it converts the
memory start, and updates variables in place, with their selections. No test runs DataMan, whose
source has the same conventions.

**Cost:** With these types, a variable stays defined in a step that lacks it, where its `Get` fails.

**Test:** `tests/adios2_engine/test_replaced_engines.py`.
