# `flush` discarded all failures but the first

**Found by:** An independent tester (a model).

**Symptom:** A harmless `AlreadyExistsError` hid a `BackpressureError`.

**Cause:** `flush` removed all of a client's failures.

**Fix:** It removes only the one that it returns. A close or exit prints the rest, one line per
error code, except further `already exists` failures after one was returned.

**Cost:** After several failures, a second `flush` or `close` raises too.

**Test:** `tests/unit/client/put_test.cc`, `FlushReturnsEachUnreadFailureOnce`.
