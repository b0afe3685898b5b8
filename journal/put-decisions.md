# The order and the finality of decisions on puts

The [independent check](independent-check.md) left two defects. Both were about what a shard remembers of a put.

## A later put overtook a retry

A shard refuses a timestamp below the newest that it has decided for that client and name. If put 2 commits
first, the retry of put 1 is "too old to check", and since its first attempt went unanswered, its outcome is unknown.

The first guess was that the client resent the puts in the wrong order. It did not: attempts reached each node in call
order, and the node committed them in that order. But **when an attempt failed, the node released the next one**. After
a crash that is likely, because the new node can still choose the dead one for the upload. The same race needs no
failover: there the earlier put failed as *unavailable*, "superseded", long before its timeout.

| Option | Verdict |
| --- | --- |
| The client holds later puts behind a retry that may have committed | Not enough. Later puts that were sent before the failure are already at a node, possibly a frozen one. |
| The node fails every put that waits behind a failed one | It misses a put that is still in the socket. |
| One put per name at a time | Right, but `put_async` could no longer overlap replication. |
| **A commit names the client's preceding unfinished put, and the shard fails it until it has decided that one** | Chosen. It holds on every path by which an attempt can arrive, for one hash lookup. |

By induction, a put is decided only when every earlier one is decided or has returned to its caller. The sequencer's
rules for superseded puts became unnecessary. A retry now waits until the earlier puts of its name have finished;
otherwise each failure would fail and resend up to 255 successors.

Other ways to an early unknown outcome, found by reading every path to it:

| Path | Change |
| --- | --- |
| The retry met a closed stream | The refusal is final; see below. |
| The retry met a shard at its memory budget, which answers at once | The client retries until the timeout. |
| A large put took its timestamp before it waited for capacity and wrote its bytes. After 20 s on a busy shard the id could expire, on every attempt. | It takes a new timestamp at its commit, unless an attempt may have committed or a successor has named the old one. |
| An inline put waits more than 20 s for capacity, its node fails, and meanwhile the shard has evicted a newer put of that name or of a deleted stream | Unchanged: the deduplication window is bounded. |
| The put has committed, and its retry finds no capacity or quota before the timeout | Unchanged: it ends at the timeout. Asking the shard first would not help the attempts that have not committed. |

## A refused put committed after a deletion

A refusal for a `sequence` or a closed stream left no trace, on the assumption that a duplicate would be refused for the
same reason. `delete_stream` removes the reason.

The plan was to bind each put to an epoch and refuse it after a later deletion. That needs an epoch at the client, a
restart under a new id for a put that races with a deletion, and a proof that the old id has not committed. It was not
built, because the deduplication window already survives deletions. **The shard now records a refusal there, as it
records a commit.** A duplicate gets the same refusal, or has expired once the row is evicted. A put that races with a
deletion needs nothing new.

A refusal on a name that does not exist has no per-name horizon, so its eviction raises the shard's shared one, as a
deletion does. That affects only puts older than the window.
