# A late restore worker changed streams after `up` had returned

Found by an independent tester (a model), by reading the code. When a node pauses during a restore, other nodes repeat its
batch and `up` returns. Nothing stopped the first worker if it resumed before its node could kill it.

| After the restore | The late worker | Fix |
| --- | --- | --- |
| `delete_stream` | Put its versions into the new stream: 3 of 40 names came back. Its other requests carried the restore's epoch, but a put took the newest epoch of its connection. | A restored put carries the restore's epoch, and fails with `NotFoundError` after a deletion. This also applies to `import`. |
| A rollback | Replaced the name's history with the checkpoint's. The rolled-back versions then counted for `keep_last`, so the next put retired the step that the stage had resumed from. | A shard ignores a restored history for a name that is at its latest version and has rolled-back versions. The history has then been applied already. |

**Limit.** A late history still replaces the record of versions that were retired out of order since the restore, if the name has had no put and no
rollback. A later rollback of those versions then lets them count for `keep_last`. This was derived from the code, and not reproduced.
Ignoring the history in that case too would lose the sequences of an import beside running consumers. A record in each shard that the restore has ended would close it.

**Tests.** Both cases of `test_late_restore_worker.py` failed before. `RepeatedRestoreOfANameKeepsALaterRollback` covers the shard's rule.
