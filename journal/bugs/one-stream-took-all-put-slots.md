# Blocked puts of one stream blocked all others

**Found by:** An independent tester (a model).

**Symptom:** With 256 puts waiting for one quota, `put_async` to an empty stream timed out.

**Cause:** All streams shared the client's 256 slots.

**Fix:** Each stream can have 16 running puts in any case.

**Cost:** Up to 1 MiB more client memory per stream.

**Test:** `tests/unit/client/put_test.cc`, `BlockedAsynchronousPutsLeaveSlotsToOtherStreams`.
