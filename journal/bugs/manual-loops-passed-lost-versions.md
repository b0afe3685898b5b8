# The manual's consumers passed lost versions

**Found by:** An independent tester (a model).

**Symptom:** After an outage of 15 s, the analysis exited with 0 without a fifth of its outputs. The restarted trainer retired the returned samples unlearned.

**Cause:** The loops acknowledged `lost` events silently, and the trainer records only the highest version of each name.

**Fix:** The loops of the tutorial, the migration and task queue pages and the LAMMPS example raise `LostError` without an acknowledgement, so a restart continues in order.

**Cost:** A version that never returns stops those loops until `rostrum retire --lost`.

**Test:** `tests/regressions/delivery/test_manual_loops_stop_at_a_lost_version.py`.
