# A replaced `begin_run` was told to retry

**Found by:** An independent tester (a model).

**Symptom:** It raised `UnavailableError`, whose remedy fences the newer attempt.

**Cause:** The client took every code from `kCorruption` upwards for an internal one.

**Fix:** `kFenced` passes.

**Cost:** None known.

**Test:** `tests/unit/client/put_test.cc`, `AFencedReplyKeepsItsErrorCode`.
