# Simultaneous puts deadlocked on their local copies

Found by an independent tester (a model). After a barrier, 10 of 12 outputs timed out in a full space, although each
fitted.

**Cause.** A put of up to 32 MiB kept its local copy while every other node refused it.

**Fix.** It ends the attempt, and the retry reserves all copies or none. The client moves the bytes to private memory
first, because its pin would keep the arena occupied. An allocation cannot, so it always waits for its reservations.

**Cost.** One round trip in `allocate`, and a private copy of up to 32 MiB for each put that is retried.

**Test.** `tests/regressions/capacity/test_simultaneous_outputs.py`.
