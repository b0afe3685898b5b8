# `rostrum run` used a crashed host, and excluded a healthy one

Found by an independent tester (a model). After two resumes, a node had the name of another host of the job. And the host of a node that an
earlier job had drained was excluded for good.

**Cause.** `SelectHosts` took a node's name for its host, and every node that was not ready for a failure.

**Fix.** It reads the hosts from `node-names.json`, and ignores drained nodes, and those that were removed before the space last started.

**Cost.** None.

**Test.** `tests/regressions/launch/test_run_starts_ranks_on_a_crashed_host_after_two_resumes.py`,
`test_run_excludes_a_healthy_host_of_an_earlier_job.py`
