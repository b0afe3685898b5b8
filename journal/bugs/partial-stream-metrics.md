# Stream metrics fell while a shard was unavailable

Found by an independent tester (a model). The live versions and the lag of a group fell although nothing was
consumed.

**Cause.** The exporter summed the shards that had answered.

**Fix.** The stream and group series are absent while a shard has no leader.

**Cost.** Gaps in those series during such a fault.

**Test.** `tests/regressions/launch/test_metrics_with_unavailable_shard.py`
