# `flush` reported a refusal as an unknown outcome

**Found by:** An independent tester (a model).

**Symptom:** After 16 failures whose futures were read, `flush` raised `OutcomeUnknownError` for a
fenced put.

**Cause:** Only 16 failures were kept.

**Fix:** 4,096 are kept, and further ones share an entry with the same error code.

**Cost:** None known.

**Test:** `tests/unit/client/put_test.cc`, `KeepsEveryErrorCodeAmongManyFailures`.
