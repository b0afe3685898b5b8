# Idle connections blocked the metrics exporter

Found by an independent tester (a model). Every 16 connections that sent nothing delayed a scrape by 10 s.

**Cause.** Each held one of 16 handlers until its timeout.

**Fix.** There are 128 handlers, and when the last one accepts, the oldest connection without a request is closed.

**Cost.** None.

**Test.** `test_metrics_beside_idle_connections.py`, which failed before the fix.
