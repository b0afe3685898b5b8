# One short outage used every attempt of `rostrum run`

Found by an independent tester (a model). While a rack was cut off for 15 s, `srun` refused four runs within a second. A node that was
suspect for 3 s cost the next run its host.

**Cause.** Runs followed each other without a wait, every failure counted, and one status decided the hosts.

**Fix.** `AttemptCounter` notes the nodes that are absent at each failure, and drops the failure when they have returned. After the second
such failure, and before it gives up, the command waits for them for up to 44 s. The hosts are selected once no node is suspect. A plain
backoff would have slowed every restart, and still counted the outage.

**Cost.** After a real crash, the last attempt ends up to 44 s later. A restart waits up to 4 s for a suspect.

**Test.** `tests/regressions/launch/test_example_job_ends_in_a_short_outage_of_one_rack.py`,
`test_run_spends_all_attempts_in_one_short_outage.py`, `test_run_counts_a_briefly_paused_host_as_failed.py`,
`tests/unit/launch/attempt_counter_test.cc`
