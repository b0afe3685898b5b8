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
