# One unreadable copy kept a node from offering all others

Found by `FaultPairTest`. In seed 103163 a version stayed under-protected for good. In about one seed of 330,
a shard listed replicas on dead nodes (I4).

**Cause.** Both came from the first fix for the last copy of a regenerated version. It listed an unreadable
copy of an earlier object, and moved the absent holders to that object. If both objects had only unreadable
copies it refused the whole batch of offers, which the holder repeated for ever.

**Fix.** The shard tells the holder to keep that copy, but does not list it. The holder offers it again when it becomes readable, and
every hour, so that it restores the version or is deleted. The checker again requires a readable replica for every
restored object, as in 0.2.

**What failed.** Leaving the offer undecided: a holder never renews an undecided claim. Offering it after every verification: a probe verifies
the copy, so it always found an offer pending, and the version was never declared lost.

**Cost.** One offer per hour and unreadable copy.

**Test.** `ShardLineageTest.UnreadableOriginalIsKeptUntilARegeneratedCopyReturns`, and `FaultPairTest`.
