# Puts to one name deadlocked under backpressure

Found by an independent tester (a model). 195 of 200 asynchronous puts timed out on the quota of an empty stream.
Threads in a full space did the same.

**Cause.** Later puts won the freed quota or capacity, and kept it while they waited for the earliest.

**Fix.** A refusal makes the later puts of that session and name release what they hold. They then reserve in order,
within a window that each success widens, so the pipeline recovers. Puts that are not inline always reserve in order.

**Cost.** Inline puts may be replicated twice when backpressure begins.

**Test.** `tests/regressions/capacity/test_puts_to_one_name_under_backpressure.py`.
