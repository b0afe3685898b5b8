# A node used another user's directory

Found by an independent tester (a model). In a `--data-dir` that all users can write, a node wrote its log
into files that another user had prepared.

**Cause.** Only the default data directory had an ownership check.

**Fix.** The node's own subdirectory, and a link's target, must belong to its user.

**Cost.** None.

**Test.** `tests/regressions/launch/test_foreign_node_directory.py`
