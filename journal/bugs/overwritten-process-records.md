# Old and duplicate nodes overwrote the records of running ones

Found by an independent tester (a model). `node --stop` then stopped nothing, and `up` started duplicates.
Simultaneous `up` commands on a filesystem without `flock` had the same effect.

**Cause.** A node wrote its record before it checked its name, and rewrote it at its exit if any process of
that name ran.

**Fix.** It checks the name and locks its directory first, and at its exit rewrites only its own record.

**Cost.** None.

**Test.** `tests/regressions/launch/test_records_of_replaced_space.py`,
`tests/regressions/launch/test_record_of_duplicate_node.py`
