# `pthread_cancel` left the client unusable

**Found by:** A code review.

**Symptom:** After a thread was cancelled in a poll, later calls of the client failed.

**Cause:** The thread unwound from any system call, and kept its roles as the socket's reader and
the subscription's poller.

**Fix:** A call disables cancellation, and tests for it where it checks for interruption. Disabling
it for the whole call was rejected: a poll without a timeout could not be cancelled.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_native_call_errors.py`.
