# Abandoned reads saturated slow disks, and blocked the flush

Found by an independent tester (a model), and the blocked flush by a code review. With 200 reads a second, one node's failure stopped the repair
of 30,000 small objects and every get, and 24 subscribers received 195 events in 30 s. Durable puts timed out, and SIGTERM did not end the nodes.

**Cause.** A caller gave a read up after `failure_timeout` and repeated it, while the holder still ran every request. Once the queue was longer than
the timeout, each reply was late. Reads and writes also waited in one queue for the same 12 buffers.

**Fix.** See [Reads under overload](../reads-under-overload.md). A repeated repair batch joins its running read, and the target answers with an empty
reply while that is queued, so the shard's timeout no longer starts a second read.

**Cost.** A cancel message for each abandoned read, a probe every 2 s for each queued one, and 15 MiB of buffers while the disk is in use.

**Tests.** `ReadOverloadTest`, `CallCancellationTest`, `test_repair_of_small_objects_never_finishes_on_a_hard_disk.py`.
