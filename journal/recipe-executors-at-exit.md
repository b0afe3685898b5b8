# An exiting worker could not run a recipe that uses an executor

**Found by:** An independent tester (a model).

**Symptom:** Each regeneration at exit raised "cannot schedule new futures", and the version was
lost.

**Cause:** The worker left in `atexit`, after Python had stopped the executors.

**Fix:** It leaves in a `threading` shutdown hook that precedes theirs, unless other threads of the
application still run. Joining those in the hook was rejected, because one may wait for the main
thread. In that case the executors still stop first.

**Cost:** It uses `threading._register_atexit`, as `concurrent.futures` does.

**Test:** `tests/regressions/clients/test_python_workers.py`, where the case with another thread is an
expected failure.
