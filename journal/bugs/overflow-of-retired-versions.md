# Overflow kept asking about a retired version

Found by a code review. While a drop was delayed, as by a checkpoint, one node caused 63,381 messages in 10 s.

**Cause.** A lookup that answered "retired" caused no backoff, because the drop was expected at once.

**Fix.** The holder marks the replica, and does not select it again. A backoff would also have slowed the
moves of other replicas.

**Cost.** None.

**Test.** `ReplicaOverflowTest.AsksOnceAboutARetiredVersionWhoseDropIsDelayed`.
