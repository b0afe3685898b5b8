# An open writer or an old map bypassed a quota

Found by an independent tester (a model). A stream held 50 times its `max_bytes`.

**Cause.** The coordinator decided once, from its own map, whether to charge the put.

**Fix.** A commit states the quota under which it was charged, and the shard does not accept it without one or with a
higher one. The coordinator then awaits the map and takes a new charge, since a renewal checks no usage.

**Cost.** One appended field.

**Test.** `tests/regressions/capacity/test_quota_set_during_put.py`.
