# `rostrum run` ignored the death of a node that had started late

Found by an independent tester (a model). A node that was paused or restarting when a run began returned, and
later died with a rank. No new run began.

**Cause.** The watched nodes were fixed at the start of the run.

**Fix.** Every death counts, except that of a node which has been absent since the start. A node that has
returned or joined is watched again.

**Cost.** A status request per heartbeat while a node is silent but not yet dead, normally the first 4 s of a
run at most.

**Test.** `tests/regressions/launch/test_run_watches_late_node.py`
