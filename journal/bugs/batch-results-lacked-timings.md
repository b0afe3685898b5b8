# The results of `get_many` and `list_versions` lacked `timings`

**Found by:** An independent tester (a model).

**Symptom:** `dataclasses.asdict` and `replace` raised `AttributeError`.

**Cause:** Their fast constructor filled only the positional fields.

**Fix:** It sets `timings` to `None`.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_batched_results_lack_the_timings_field.py`.
