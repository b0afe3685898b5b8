# Exits and signal handlers in the client

**Problem.** Asynchronous puts vanished when a forked worker returned or a Fortran program ended, and
a failure whose future nobody read was silent. Waiting at exit has its own hazard: a signal handler
that calls `exit` suspends a client call for ever, possibly with a mutex held.

**Decision.** One ledger per process counts running puts and unobserved failures, and an `atexit`
handler waits and prints. A thread-local destructor, which `exit` runs before anything else, detects
an exit during a call. Destructors then leak, and the handler reads only atomics, for at most 3 s.
150 of 150 exits at random instants ended.

- A `Status` from `Close` would have been ignored by every existing program, so `Close` prints and
  `Flush` returns.
- Letting the node finish the puts of a closed session would also cover `Pool.terminate`. But a dead
  stage's put could then commit after its successor's rollback.
- A `multiprocessing` finalizer alone missed puts from threads that outlive the worker's function.

**A put from a Python signal handler** to the name whose put it suspended cannot wait for that put.
Overtaking it would let older data supersede the handler's checkpoint, and refusing would lose the
checkpoint. So it finishes the suspended put first. The first version recursed without end, because
the continuation took the handler's own put for its predecessor.

**Cost.** Client CPU time per small asynchronous put rose from 23 to 32 µs to 28 to 34 µs, in six
alternating runs on a loaded machine, with the new code at `-O1`.
