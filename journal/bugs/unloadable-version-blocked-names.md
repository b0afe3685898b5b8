# A version that could not be allocated blocked every name

**Found by:** An independent tester (a model).

**Symptom:** Under an address space limit, every poll raised the same error, without a name.

**Cause:** The first buffered event's error ended each poll.

**Fix:** The error names the version. After its first report, other names' events precede it.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_client_lifetime.py`.
