# Regressions of the fixes to directories, records and options

Found by an independent tester (a model) who read those fixes. None was released.

| How it showed | Cause | Fix | Test in `tests/regressions/launch` |
| --- | --- | --- | --- |
| After `chmod -R` of a stopped space, a majority did not resume it. | The directory's id had the token's ctime. | The record has its inode and birth time. A restore that overwrites a shared directory's files in place is not detected. | `test_chmod_of_a_stopped_space_needs_every_voter.py` |
| `--data-dir /dev/shm` was refused in a rootless container. | Root has the overflow uid there. | A parent directory may have the owner of `/proc/version`. Files may not. | `test_root_owned_directory_is_refused_in_a_user_namespace.py` |
| An empty option that 0.4 had saved blocked `up`. | Saved values passed the new check. | They are skipped. | `test_saved_empty_option_prevents_a_resume.py` |
| A repeated `up` put two nodes on one host. | It returned a running node to its last host. | Nodes return only while none runs. | `test_repeated_up_puts_two_nodes_on_one_host.py` |
| After a crash under 0.4, a failed `up` lost the nodes' hosts. | No `members.json` had them. | `up` writes one first. | `test_failed_up_forgets_the_hosts_of_an_earlier_release.py` |

**Open.** A start is revoked only as a whole, and only if it has seen the shared directory. If some nodes have their logs and the controller
resumes, or `--spill-dir` is not mounted, the logs are kept but become stale, and need `recover`. Untried: record in the archive which groups the
process never wrote. The two tests named `*_consumes_the_logs.py` are expected failures.
