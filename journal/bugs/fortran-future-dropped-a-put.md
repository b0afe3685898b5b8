# A reused Fortran future dropped a put

**Found by:** An independent tester (a model).

**Symptom:** After a repeated `sequence`, the next call returned `already_exists`, and its own step
was missing.

**Cause:** The put started only if the future's previous put had succeeded.

**Fix:** It also starts after `already_exists` and `stale_sequence`, which a restarted producer
ignores. After any other error it does not, and the message says so. Always starting it failed: an
independent tester (a model) showed that a loop that repeats the call on `backpressure` committed a
step twice.

**Cost:** One status covered two puts; see [the later fix](fortran-future-hid-which-put-failed.md).

**Test:** `tests/regressions/clients/test_native_call_errors.py`.
