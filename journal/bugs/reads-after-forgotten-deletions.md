# Deletions of other streams skipped samples and failed subscriptions

Found by a code review. After 1,024 deletions, `StreamDataset` skipped the samples of an undeclared stream that it had
assigned before them. An unpolled subscription to such a stream raised `InvalidArgumentError` when it changed its node.

**Cause.** Once the map has forgotten a deletion, a read or registration with an older epoch assumed it for every undeclared stream.
Only acknowledgements used the epoch of the name's first put, which proves that no deletion happened.

**Fix.** A read uses that proof too. A node that resumes such a subscription asks all shards for a name that has existed since the
subscription's epoch, and advances the epoch if each stream has one. The proof cannot be left to each shard's registration,
because a shard need not have a name of the stream. A forked child had the same error although its parent had polled; it now
inherits the epoch of the last poll.

**Cost.** One new request, only in that case. Each shard inspects at most 1,024 names, or one per pattern.

**Open.** A stream that had no name at the last poll leaves no proof, so its subscription still fails explicitly. Telling that from a
deletion would need every deletion to be kept.

**Test.** `test_forgotten_deletions.py`: three tests failed before, and that of an empty stream is expected to fail.
