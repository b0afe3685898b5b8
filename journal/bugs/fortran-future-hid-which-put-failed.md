# A reused Fortran future hid which put had failed

**Found by:** A code review.

**Symptom:** A loop that repeated a call on `backpressure` repeated the new put, although the
previous one had failed. That step was missing.

**Cause:** One status covered two puts.

**Fix:** If the previous put has failed with `backpressure` or `unavailable`, each put returns
`cancelled` until `future%wait` has returned that error. Repeating the previous put in the library
would need a copy of every payload.

**Cost:** A loop that repeats the call on any error must call `future%wait`, or it never ends. It
used to lose the step.

**Test:** `tests/regressions/clients/test_native_call_errors.py`.
