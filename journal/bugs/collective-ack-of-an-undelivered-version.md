# A collective `ack` retired a version that no reader had received

Found by an independent tester (a model). A name that joined or repeated a step between its delivery and the last `ack` retired with it.

**Cause.** The node looked the step up again after the last report, and acknowledged what it found.

**Fix.** The last reader acknowledges its own versions. Each report has a digest of them, and one with another digest replaces the earlier reports. A flag for "the readers differ" was rejected: readers that restart one by one would never clear it.

**Cost.** The last reader makes two more calls to its node, which makes one lookup less. A step that only some readers had acknowledged under an earlier release needs all of them again.

**Test.** `test_collective_ack_retires_an_undelivered_version.py`.
