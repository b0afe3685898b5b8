# A late restore worker changed streams after `up` had returned

Found by an independent tester (a model), by reading the code. When a node pauses during a restore, other nodes repeat its
batch and `up` returns. Nothing stopped the first worker if it resumed before its node could kill it.

| After the restore | The late worker | Fix |
| --- | --- | --- |
| `delete_stream` | Put its versions into the new stream: 3 of 40 names came back. Its other requests carried the restore's epoch, but a put took the newest epoch of its connection. | A restored put carries the restore's epoch, and fails with `NotFoundError` after a deletion. This also applies to `import`. |
| A rollback | Replaced the name's history with the checkpoint's. The rolled-back versions then counted for `keep_last`, so the next put retired the step that the stage had resumed from. | A shard applies a name's history only once. |
| A retirement out of order | Erased its record in the same way. After a later rollback, that version counted for `keep_last`, with the same loss. | The same. |

The first fix ignored a history only if the name had rolled-back versions, which left the third case. Ignoring it after any retirement out of order
would lose the sequences of an import beside running consumers. A record in each shard that the restore has ended looked necessary, but the name has one
already: only its history imports an origin for its last version. Every checkpoint has origins. Archives of 0.1 have none, but no worker restores those.

**Tests.** Both cases of `test_late_restore_worker.py` failed before. `RepeatedRestoreTest` covers the shard's rule, and its second case lost version 1 under the first fix.
