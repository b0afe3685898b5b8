# `status` took a first start for a rejoin after `recover`

Found by a code review. A node that was added to a recovered space was listed among the restarts that may have lost replicas.

**Cause.** Any incarnation above 1 counted, but those of a recovered space start at their generation.

**Fix.** It compares with the first incarnation of the generation in which the node joined.

**Cost.** A restart from before the recovery is no longer listed.

**Test.** `test_rejoins_after_recover.py`, which failed before the fix.
