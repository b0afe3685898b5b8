# A replaced collective reader fenced its successors

Found by an independent tester (a model). A reader of size 2 was replaced by three of size 3. When it acknowledged a step
later, it succeeded, and every `ack` of the three raised `FencedError`.

**Cause.** The home shard's leader forgot the readers after `failure_timeout` without a report, and with its term.
The first report afterwards set the group's size, whoever sent it.

**Fix.** A reader's start gets the leader's term and a number, after a read barrier, and each report carries them. The
later start wins, in whichever order the reports arrive. Readers report periodically also while they have no step to report,
and one that has been refused stays refused.

**Later.** A new leader still accepted a replaced reader until a successor's next report. The starts are now [log entries](../steps-and-global-arrays.md), ordered by their log times.

**Test.** `test_replaced_collective_reader.py`; both cases failed before.
