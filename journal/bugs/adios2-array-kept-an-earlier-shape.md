# An ADIOS2 array was truncated to an earlier shape

**Found by:** An independent tester (a model).

**Symptom:** After `SetShape` had followed the last `Put`, the reader got 2 of 4 elements without an
error.

**Cause:** The engine recorded the shape at `Put`. BP5 and SST read it at `EndStep`.

**Fix:** `EndStep` reads each global array's shape again, if the variable still exists.

**Cost:** One lookup for each variable and step.

**Test:** `tests/adios2_engine/test_metadata.py`, `test_array_has_its_shape_at_the_end_of_the_step`.
