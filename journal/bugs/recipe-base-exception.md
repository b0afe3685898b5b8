# A `BaseException` left a worker busy

**Found by:** An independent tester (a model).

**Symptom:** After `asyncio.CancelledError` in a recipe, the version was neither regenerated nor
lost.

**Cause:** The recipe's thread ended without a report.

**Fix:** It reports every exception, and continues.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_python_workers.py`.

## The same in C++

Another independent tester (a model) threw a type that is not derived from `std::exception`. `std::terminate` ended every process
that had registered the recipe, because each new worker gets a check. `RunTasks` now reports any exception as a failed task, and resumes
only the unwinding of `pthread_exit`. `test_cpp_recipe_exception.py` failed before.
