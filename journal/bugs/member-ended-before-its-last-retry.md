# A member ended before its last retry

Found by an independent tester (a model). The loop of a thread pool, or of a TCP worker whose download stalled, ended while the
last task could still fail. Its nack then repeated nothing.

**Cause.** The node took any poll after the last event as the end, although the client had not returned that event, or still ran
it.

**Fix.** A member does not end while its client buffers an event or a nack is pending. With `ack_timeout`, which bounds the wait,
it does not end while it holds one with data.

**Cost.** A program with `ack_timeout` that acknowledges only after its loop has ended now gets repeats instead of the end.
Without `ack_timeout`, a member that polls past its last event still ends.

**Test.** `test_thread_pool_never_retries_its_last_task.py`, `test_tcp_worker_ends_without_retrying_its_last_task.py`.

**Wrong guess.** That `ack_timeout` bounds the wait for any event. Only data is parked, so an independent tester (a model) found that a
loop which ignores `retired` events never ended. Only `data` events now delay the end.
Test: `SubscriptionGroupTest.AckTimeoutDoesNotDelayTheEndForARetiredEvent`.
