# After a crash, one failed `up` destroyed the space

Found by an independent tester (a model). With `--spill-dir`, an `up` on other hosts or with a mistyped `--data-dir` failed, and `down`
stopped its nodes. The next correct `up` then deleted the only logs.

**Cause.** The failed start saved its empty logs as the current archive, which replaced the local directory as a whole. `up` had also
forgotten the nodes' earlier hosts.

**Fix.** An archive is merged by group: a longer local log stays, as stale, unless the archive has the current log of a voter. That alone
left a `recover --accept-loss` to run, so a process that has missed the current logs, and has neither received a map nor written a log, now
revokes its start instead of saving. `up` returns the nodes to the hosts in [`members.json`](../records-name-their-process.md).

**Cost.** A start without current logs always reads the archive. After SIGKILL of the failed start, the logs are kept but need `recover`.

**Test.** `tests/regressions/launch/test_failed_up_makes_the_next_start_delete_the_only_logs.py`,
`SavedLogsTest.NoSequenceOfFailedStartsShortensALog`
