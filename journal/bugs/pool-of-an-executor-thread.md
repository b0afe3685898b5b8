# A process pool dropped asynchronous puts at its shutdown

Found by an independent tester (a model). It happened, without a message, if `asyncio.to_thread` had created
the pool.

**Cause.** The child's finalizer left the wait to a thread. In such a child, an inherited hook raises before
Python joins any thread.

**Fix.** The finalizer removes the child's main thread from that hook's table. Waiting for the puts in the
finalizer itself would miss those that other threads start later.

**Cost.** It uses `concurrent.futures.thread._threads_queues`.

**Test.** `test_pool_of_an_executor_thread.py`.
