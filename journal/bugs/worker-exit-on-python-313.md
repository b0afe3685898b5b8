# A worker's exit dropped its puts on Python 3.13

**Found by:** An independent tester (a model).

**Symptom:** A `multiprocessing` worker returned normally, and only some of its asynchronous puts
committed.

**Cause:** A finalizer started a thread to wait for them. Python 3.13 runs finalizers after it has
joined the threads.

**Fix:** If the main thread is already marked as stopped, the finalizer waits itself. Checked on
Python 3.13 with fork and forkserver.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_client_lifetime.py`.
