# `fill_value` made an intact box lost

**Found by:** An independent tester (a model).

**Symptom:** `step.read` raised `LostError` for a box that the other blocks covered.

**Cause:** Encoding the value asks for the array's description, which fails if any version is lost.

**Fix:** The read then goes without the value. It could not use it, because a gap beside a lost version is an error.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_fill_value_makes_an_intact_box_lost.py`.
