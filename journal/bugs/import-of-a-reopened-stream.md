# An imported stream refused an update that its source accepted

Found by an independent tester (a model). An undeclared stream was closed and reopened. After an export and an import,
`update_stream` raised `NotFoundError`.

**Cause.** The closure adds an implicit entry to the map, which an update needs. The import added it only for a closed stream.

**Fix.** A new kind of stream change adds the entry alone. Closing and reopening the imported stream would have ended its subscriptions
and abandoned its pending steps, and creating it would have refused a later `create_stream`.

**Cost.** One request for such a stream.

**Test.** `test_repeated_calls_after_a_restore.py`, which failed before the change.
