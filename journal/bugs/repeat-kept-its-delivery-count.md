# A repeat kept its `delivery_count`

Found by an independent tester (a model). After one nack, 36 of 100 repeats had a count of 1, and so had every repeat of a
`retired` event.

**Cause.** The node knew only that the first event of its last reply had been returned. The leader counted only data events.

**Fix.** Polls and nacks report the returned events, and the leader counts every kind. It still parks only data.

**Cost.** See [the design](../held-event-table.md).

**Test.** `test_repeated_version_keeps_its_delivery_count.py`.
