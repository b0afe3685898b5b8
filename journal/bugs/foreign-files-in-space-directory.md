# A failed first `up` deleted the user's files

Found by an independent tester (a model). `up --space .` without a placement removed the user's own
`contacts/` and `processes/`.

**Cause.** A new space adopted existing entries with its reserved names, and its removal deleted them
recursively.

**Fix.** A space is not created in a directory that has a non-empty entry of such a name. `processes/` can be
left by an earlier space, so it is accepted, and only process records are deleted from it.

A code review found that `restored-from` and `up-options.json` were still overwritten and deleted, and that the owner of the
first was not checked. Both are in that list now; their tests failed before.

**Cost.** None.

**Test.** `tests/regressions/launch/test_foreign_files.py`
