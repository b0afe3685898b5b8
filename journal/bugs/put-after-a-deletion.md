# A put with an unknown outcome committed after the deletion of its stream

Found by a code review. A cut link delayed a put's request beyond its timeout. Another client deleted the stream, the link returned, and
the put became version 1 of the new stream.

**Cause.** Nothing in a commit said when its client had sent it. The node's own epoch does not, because a node can learn of the deletion before it
reads the old request.

**Fix.** Each attempt carries the newest epoch that its connection has heard of, and a shard does not publish it if the stream may have been deleted after
that epoch. The shard records no decision. A client whose call still runs repeats the attempt with the shard's epoch and the same put id, so the put still commits
at most once, and its successors keep their order. A call that has ended repeats nothing.

[An earlier plan](../put-decisions.md) refused such a put for good, which needed a new id and a proof that the old one had not committed. It also
assumed that the first put after each deletion would be copied twice. The replies to `Hello`, `BeginPut`, a put and a stream change now report the epoch, so a large put
learns it before its copy. The check is the shard's last one, so a put that waits for capacity waits as before.

**Cost.** A few bytes per commit. After another client's deletion, the first small put takes two round trips, and the asynchronous puts behind it are repeated
one at a time.

**Test.** `test_deletion_covers_put_with_unknown_outcome` failed before. The two tests after it cover the repeats.

## The repeat needed capacity for a second copy

Found by an independent tester (a model). An allocation of 40 MB in 64 MB of RAM that was open during a deletion waited for its whole timeout, and raised `BackpressureError`.

**Cause.** The fix above repeated the whole attempt, while the client pinned the first copy as its source. A private copy would not help, because a `Writer` keeps the first one mapped.

**Fix.** After a stale epoch the node keeps the put open, and the client repeats only `CommitPut`. A client that gives up sends `AbortPut`, which also counts while the commit runs.

**Cost.** One more round trip instead of a copy. The object keeps the deletion tag of its reservation, as it did before the fix above. If `recover` loses every record of its name,
that copy alone does not mark the name as lost. A commit whose timeout has passed is still not repeated, and one that also met a change of the shard's leader can still be copied again.

**Test.** The tester's script failed before. `test_commit_after_a_deletion_needs_no_second_copy` follows it, and `StaleEpochTest` covers the node's side.
