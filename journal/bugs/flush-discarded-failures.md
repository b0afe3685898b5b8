# `flush` discarded all failures but the first

**Found by:** An independent tester (a model).

**Symptom:** A harmless `AlreadyExistsError` hid a `BackpressureError`.

**Cause:** `flush` removed all of a client's failures.

**Fix:** It removes only the one that it returns. A close or exit prints the rest, one line per
error code. `already exists` is returned only when no other failure is left, and once for all such
puts. Returning those one at a time failed: an independent tester (a model) showed that a restarted
producer's later flushes raised the old ones instead of a new refusal.

**Cost:** After several failures, a second `flush` or `close` raises too.

**Test:** `tests/unit/client/put_test.cc`, `FlushReturnsEachUnreadFailureOnce`.
