# A partly failed `up` forgot the nodes that it had started

Found by an independent tester (a model). An `up` that grew a space failed for one node. The others took
replicas, but the next `down` and `up` omitted them.

**Cause.** The options were saved only after a success.

**Fix.** They are saved before any node starts, so a killed command is covered too. A failed command that
has added no node or
data directory restores the previous options, so that a mistyped value does not become the
default.

**Cost.** A failed `up` with changed options returns 2 s later.

**Test.** `tests/regressions/launch/test_partly_failed_up.py`

**Correction.** The first version kept the options if any node had started, so a mistyped `--nodes 1` became
the default. An independent tester (a model) found that; `tests/regressions/launch/test_mistyped_up.py` shows
it.
