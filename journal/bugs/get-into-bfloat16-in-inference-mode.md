# A get into a bfloat16 parameter in inference mode gave a wrong gradient

**Found by:** An independent tester (a model).

**Symptom:** `backward` used the new weights, and raised nothing.

**Cause:** The integer view of the tensor was an inference tensor, without the parameter's version counter.

**Fix:** The view is taken outside inference mode.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_get_into_bfloat16_in_inference_mode_gives_a_wrong_gradient.py`.
