# A process pool dropped asynchronous puts at its shutdown

Found by an independent tester (a model). It happened, without a message, if `asyncio.to_thread` had created
the pool.

**Cause.** The child's finalizer left the wait to a thread. In such a child, an inherited hook raises before
Python joins any thread.

**Fix.** The finalizer itself first waits for the running puts.

**Cost.** None known.

**Test.** `test_pool_of_an_executor_thread.py`.
