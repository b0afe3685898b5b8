# A test of the upgrade found its node "already running"

`test_crashes_during_the_upgrade_lose_nothing` failed once: a node exited at its start, and named the process id of the archive's contact file.

**Cause, inferred.** Parallel tests extract one archive, so their spaces have one token and the same node names. That check fails only if the recorded
endpoint answers as this node, and another copy's node can be given that port.

**Fix.** The copies listen on 127.0.0.2, and the archives record 127.0.0.1. Faults and checks are unchanged.
