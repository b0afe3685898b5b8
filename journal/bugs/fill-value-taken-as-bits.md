# `fill_value=1.0` filled a bfloat16 array with 9.2e-41

**Found by:** An independent tester (a model).

**Symptom:** Without `ml_dtypes`, and without an error.

**Cause:** The dtype is then a structure that holds the bits, and the check for a changed value omitted structures. It also let an integer field truncate 0.5.

**Fix:** Each field is checked. For bits, the value must be 0 or a tensor of that dtype.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_fill_value_of_bfloat16_is_taken_as_bits.py`.
