# A worker's normal exit aborted its process

Found by an independent tester (a model). A Python worker ended while the space ran a check on it, and exited with SIGABRT.

**Cause.** Nothing waited for the task. The finalizing interpreter unwinds a daemon thread when it takes the GIL, which terminates the process inside a
destructor of PyTorch. In C++, the function of `RegisterRecipe` could outlive `Close`, and use what its caller had destroyed.

**Fix.** Python's thread holds a lock during each task, which the exit takes and keeps. Joining the thread would wait in vain if its client was never closed.
`Close` waits for the function of `RegisterRecipe`, unless that function calls it.

Another tester found that the thread still dropped its function, and with it a model, during finalization. It now does so under the lock.

**Cost.** A hung recipe delays the exit, or `Close` and `rostrum worker`, by up to 60 s. A task that takes longer can still abort the process.

**Test.** `test_exit_during_a_task.py`; each case failed without its fix. The testers' scripts with PyTorch pass too.
