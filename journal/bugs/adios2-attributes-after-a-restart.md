# Readers of one ADIOS2 step saw different attributes after a restart

**Found by:** A code review.

**Symptom:** After `Write`, a running reader kept the earlier writer's attributes. After `Append`, a
restarted reader lacked them.

**Cause:** The reader removed no attribute, and the writer stored only those of its own IO.

**Fix:** The reader removes an attribute when the step that introduced it is replaced by one without
it. An appending writer continues the attributes of the last step. **Open:** if that step has
retired, its attributes have too, and only a running reader still has them. Keeping them needs a
stream-wide record, or one step of every stream retained forever.

**Cost:** `Append` reads one step's metadata.

**Test:** `tests/adios2_engine/test_metadata.py`; the open case is an expected failure there.
