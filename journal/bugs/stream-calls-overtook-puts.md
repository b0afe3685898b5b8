# Stream calls overtook asynchronous puts

**Found by:** An independent tester (a model).

**Symptom:** `close_stream` refused most of 200 earlier puts, and earlier puts committed after
`delete_stream` and `retire_after_step`.

**Cause:** Nothing ordered these calls behind the client's running puts.

**Fix:** They wait for the client's submitted puts to the affected names. `update_stream` and
`begin_run` do not, because they can be what unblocks a put.

Waiting alone failed: an independent tester (a model) showed that a rollback or deletion of a full
stream waited for a put that needed the capacity that it would free. Those two calls now send
`CancelCapacityWait` for the puts whose versions they would remove, and the node refuses such a put
at its next lack of capacity. The outcome is therefore known. A rollback does not wait for puts whose
steps it keeps. Repeating the call after the puts was rejected, because it would take effect twice.

**Cost:** `close_stream` still waits for a put that waits for capacity. So do the other two calls on
a node of an earlier release, which ignores the notice.

**Test:** `tests/regressions/clients/test_asynchronous_put_order.py`.
