# Replies exceeded the frame limit

Found by an independent tester (a model). Large lineage silenced a subscription and failed `list`. So did 70,000 long
names with `start="latest"`.

**Cause.** Batches ignored lineage, pages were limited only by count, and start positions had no pages.

**Fix.** A record's size includes its lineage, pages end at a size, and start positions travel in pages.

**Cost.** More round trips for large records.

**Test.** `test_backlog_with_large_lineage.py`, `test_list_with_large_lineage.py`,
`test_latest_start_with_many_names.py`.
