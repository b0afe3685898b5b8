# One restored host lost a durable version

Found by an independent tester (a model). Each host had its own space directory, and one was restored with both directories. It elected a
leader that lacked a commit. In a running group, it never caught up.

**Cause.** The backup had the shutdown record that matched the restored logs, so the member kept its id. A record detects a rollback only if
it is not rolled back too.

**Fix.** A record has log positions only if nodes of more than `f` domains, and at least two, share the space directory. They count only in
that same directory, whose token a copy gives another inode. A record of 0.4 has them only if the directory has other nodes' contacts.

**Cost.** Without a shared directory, and in a copy of one, a clean stop resumes with the quorum of a crash.

**Test.** `tests/regressions/launch/test_one_restored_host_loses_a_durable_version.py`, `test_restored_voter_never_catches_up.py`
