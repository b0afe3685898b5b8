# A replaced collective reader fenced its successors

Found by an independent tester (a model). A reader of size 2 was replaced by three of size 3. When it acknowledged a step
later, it succeeded, and every `ack` of the three raised `FencedError`.

**Cause.** The home shard's leader forgot the readers after `failure_timeout` without a report, and with its term.
The first report afterwards set the group's size, whoever sent it.

**Fix.** A reader's start gets the leader's term and a number, after a read barrier, and each report carries them. The
later start wins, in whichever order the reports arrive. Readers report periodically also while they have no step to report,
and one that has been refused stays refused.

**Limit.** A new leader accepts a replaced reader until a successor's next report, about a tenth of `failure_timeout`
later, which discards that reader's partial acknowledgements. A step that all the replaced readers acknowledge in that time is consumed.

**Test.** `test_replaced_collective_reader.py`; both cases failed before.
