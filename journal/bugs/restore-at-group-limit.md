# A checkpoint with 1,024 groups on a name never restored

Found by an independent tester (a model). `up --restore` failed at the limit of groups.

**Cause.** Retention groups are exempt, but the restore suspends retention.

**Fix.** Restored acknowledgements are exempt.

**Cost.** One appended field.

**Test.** `test_restore_at_group_limit.py`.
