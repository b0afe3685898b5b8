# A client's failed allocation corrupted its views, or disabled it

Found by an independent tester (a model), with a client that briefly reached its `ulimit -v`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a `MemoryError` in `put_async`, a view silently held a later version's bytes. | A frame's header stayed queued without its payload. The node closed the session for the malformed input, and released its pins. | The queue reserves the whole frame first. |
| After a `MemoryError` in `poll`, every call timed out. | The exception left the connection marked as having a reader. | The connection fails, keeps its pins, and the client connects again. |
| A deadlock, from a code review. | A `shared_ptr` that cannot allocate calls its deleter, which took a mutex that the thread held. | The mutex is released first. |

**Cost.** A reconnection after such a failure. A failed allocation on a background thread outside the read can still end the process; the tester could not show that.

**Test.** `AllocationFailureTest` covers the first two, but was written with the fix and never ran without it. The tester's two scripts failed before, and pass now.
They are not in the suite, because the allocation that fails differs between runs.

## A notice from a destructor still aborted the process

Another tester (a model) mixed small and large `put_async` calls near the limit, and 3 of 12 runs ended in `std::terminate`. Destructors send notices, such as the release of
a pin or the abort of a put, and the output queue could fail to grow for them. A notice that cannot be queued now fails the connection, at the cost of a reconnection.
If the notice that closes the session cannot be queued either, the node keeps the session's open puts until the connection's last pin is released.
The tester's script failed before and passes now. `LostNoticeFailsTheConnectionWithoutAnException` was written with the fix.
