# `pthread_cancel` left the client unusable

**Found by:** A code review.

**Symptom:** After a thread was cancelled in a poll, later calls of the client failed.

**Cause:** The thread unwound from any system call, and kept its roles as the socket's reader and
the subscription's poller.

**Fix:** A call disables cancellation, and tests for it where it checks for interruption. Disabling
it for the whole call was rejected: a poll without a timeout could not be cancelled.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_native_call_errors.py`.

## A cancelled put kept waiting for capacity

**Found by:** A code review.

**Symptom:** After a thread was cancelled in a put that waited for its quota, the client's next put to that name timed out,
although it fitted. The cancelled put could commit at any later time.

**Cause:** The unwinding skipped `EndAttempt`, which tells the node to end the wait.

**Fix:** `Finish` sends that notice whenever it leaves without an outcome.

**Test:** `test_cancelled_put_stops_waiting_for_capacity`, which failed before.
