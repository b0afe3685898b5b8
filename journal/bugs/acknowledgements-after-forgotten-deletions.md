# Deletions of other streams made an old event impossible to acknowledge

Found by a code review. After 1,024 deletions, acknowledging an earlier event of an undeclared stream raised
`NotFoundError`.

**Cause.** Once the map had forgotten a deletion, the shard assumed it for every undeclared stream.

**Fix.** A name of an undeclared stream records the epoch of its first put. A deletion removes the name, so
one that has existed since the event's epoch proves that none happened.

**Cost.** 8 bytes per name. [Reads and subscriptions](reads-after-forgotten-deletions.md) use the same proof.

**Test.** `ShardVersionsTest.OldEventIsAcknowledgedAfterOtherDeletionsAreForgotten`.
