# A `BaseException` left a worker busy

**Found by:** An independent tester (a model).

**Symptom:** After `asyncio.CancelledError` in a recipe, the version was neither regenerated nor
lost.

**Cause:** The recipe's thread ended without a report.

**Fix:** It reports every exception, and continues.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_python_workers.py`.
