# Equal streams took the reserve of copies and of a durable disk

Found by an independent tester (a model). Eight equal streams filled 98% of either, and outputs of 2.5% were
refused.

**Cause.** [The combined reserve](combined-stream-reserve.md) applied only to bytes.

**Fix.** It applies to all three resources. Counting much larger streams, as for bytes, took one of the nine copies that an
output needs under a limit of 48, so the two others omit streams of over twice the size.

**Cost.** Such streams fill 89%.

**Test.** `tests/regressions/capacity/test_equal_backlogged_streams.py`.
