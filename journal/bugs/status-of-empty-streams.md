# A consumed stream vanished from `status` and the metrics

Found by an independent tester (a model). When a group caught up, its lag had no series instead of the value 0.

**Cause.** Shards report only streams with live versions, and the cluster map added only closed ones.

**Fix.** The map adds every declared stream and its groups.

**Cost.** One row per empty stream and group.

**Test.** `tests/regressions/launch/test_status_of_empty_stream.py`.
