# A flush was paced like a spill

Found by a code review. Flushing 20 MiB to a disk with 50 ms of latency took 3.7 s in the simulator.

**Cause.** The pacer took the latency for a rate limit, and split the writes.

**Fix.** A flush suspends pacing.

**Cost.** On a rate-limited disk, commits during `down` wait for the flush's writes.

**Test.** `SpillTest.FlushDoesNotTakeAHighLatencyForARateLimit`.
