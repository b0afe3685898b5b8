# The first put after a node's restart had an unknown outcome

**Found by:** An independent tester (a model).

**Symptom:** A put to a full stream raised `OutcomeUnknownError` instead of `BackpressureError`.

**Cause:** The idle client sent the commit on a connection that the node had closed, and an
unanswered commit may have taken effect.

**Fix:** The client polls the socket for its closure before it sends a commit. A host that rebooted
without closing the socket is not detected that way.

**Cost:** One system call per put.

**Test:** `tests/unit/client/put_test.cc`, `TheFirstPutAfterARestartOfTheNodeHasAKnownOutcome`.
