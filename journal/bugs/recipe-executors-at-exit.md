# An exiting worker could not run a recipe that uses an executor

**Found by:** An independent tester (a model).

**Symptom:** Each regeneration at exit raised "cannot schedule new futures", and the version was
lost.

**Cause:** The worker left in `atexit`, after Python had stopped the executors.

**Fix:** It leaves in a `threading` shutdown hook that precedes theirs, unless other threads of the
application still run. Joining those in the hook was rejected, because one may wait for the main
thread. In that case, an exit thread joins them, stops the workers, and then runs the executors' hooks.
An executor's thread counts as running while it has a task.

**Cost:** It uses `threading._register_atexit`, as `concurrent.futures` does, and edits that list of hooks.
In a process with a recipe, executors accept work until the application's threads have ended.

**Test:** `tests/regressions/clients/test_python_workers.py`.
