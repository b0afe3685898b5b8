# Stream calls overtook asynchronous puts

**Found by:** An independent tester (a model).

**Symptom:** `close_stream` refused most of 200 earlier puts, and earlier puts committed after
`delete_stream` and `retire_after_step`.

**Cause:** Nothing ordered these calls behind the client's running puts.

**Fix:** They wait for the client's submitted puts to the affected names. `update_stream` and
`begin_run` do not, because they can be what unblocks a put.

**Cost:** Behind a put that waits for capacity, these calls wait too, and fail as unavailable at
their timeout.

**Test:** `tests/regressions/clients/test_asynchronous_put_order.py`.
