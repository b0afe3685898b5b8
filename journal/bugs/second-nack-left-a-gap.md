# A second nack left a gap

Found by an independent tester (a model). A thread pool that nacked several versions of one name never received some of them
again, and its subscription ended normally.

**Cause.** A nack made the client drop every buffered event of the name, also the repeats of lower versions, which the node still
counted as held.

**Fix.** A nack releases only later versions. The client lists each event until its node withdraws it.

**Cost.** See [the design](../held-event-table.md).

**Test.** `test_nack_drops_earlier_repeated_versions.py`, `test_nack_drops_earlier_buffered_versions.py`.
