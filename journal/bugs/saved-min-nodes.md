# `up` forgot `--min-nodes`

Found by an independent tester (a model). A space that ran with `--min-nodes` failed to resume with a plain
`up`.

**Cause.** The option was in no saved group.

**Fix.** It is now a placement option.

**Cost.** None.

**Test.** `tests/regressions/launch/test_saved_min_nodes.py`

**Correction.** The saved value at first made `up` fail after drains. It is now limited to the nodes that
remain. An independent tester (a model) found that; `tests/regressions/launch/test_min_nodes_after_drain.py`
shows it.
