# ThreadSanitizer reported a race at the log's shutdown

Found by `NodeLogTest.KeepsTwoFilesOfBoundedSize`. It failed once in CI, and in 332 of 760 runs on an
overloaded machine.

**Cause.** `spdlog::shutdown` destroys the logger before it joins the log thread. A reference count orders
that after the thread's last use, but it is in the uninstrumented libspdlog.

**Fix.** The logger is kept until the thread has been joined.

**Cost.** None.

**Test.** The same test, which then passed 602 of 602 such runs.
