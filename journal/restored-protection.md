# A restore lowered tolerated_failures

Found by an independent tester (a model). A stream created with 2 in a space with 2 came back with 1.

**Cause.** A value equal to the space's is stored as unset, and no manifest had the space's.

**Fix.** Manifests have it. `up --restore` defaults to the declared streams' highest value, and `import` refuses a lower
space unless the stream was created there. Taking the old space's value for undeclared streams too kept a checkpoint
from restoring on three nodes, so for those it counts only as far as the new space has the failure domains. Beyond that
they follow the new space, with a warning.

**Cost.** A restore on fewer domains needs `--tolerated-failures`, and an import there needs `stream create` first.
Copies from 0.2 lack the value.

**Test.** `test_restored_state.py`, `test_restore_lowers_protection_of_undeclared_streams.py`.
