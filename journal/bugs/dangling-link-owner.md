# The ownership check accepted another user's dangling link

Found by an independent tester (a model). Another user could own `logs` as a link, and create its target
later. `rostrum run` executes a file below it.

**Cause.** An entry was skipped if its target did not exist.

**Fix.** The link's own owner is always checked, also for `recoveries` and `restoring`. `rostrum run` checks
the log directory again before it writes there.

**Cost.** None.

**Test.** `tests/regressions/launch/test_foreign_link.py`
