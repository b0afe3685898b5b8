# The exporter refused a query string

Found by a code review. `/metrics?format=text`, as a scrape configuration with `params` sends it, was not
found.

**Cause.** The whole target was compared with the path.

**Fix.** The query is ignored.

**Cost.** None.

**Test.** `test_metrics_are_valid_and_a_stalled_scraper_blocks_no_other`.
