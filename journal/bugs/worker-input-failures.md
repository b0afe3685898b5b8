# A worker that could not load its inputs counted

Found by an independent tester (a model). Under `ulimit -v`, outputs kept one replica that no worker could regenerate.

**Cause.** Every error in loading was reported as a retired input.

**Fix.** Only a retired, deleted or lost input, or a cancellation, aborts a job. Other errors fail it.

**Cost.** An input that is unavailable for a minute converts the outputs to replicas.

**Test.** `test_worker_without_memory.py`.
