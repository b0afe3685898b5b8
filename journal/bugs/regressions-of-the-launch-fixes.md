# Regressions of the fixes to directories, records and options

Found by an independent tester (a model) who read those fixes. None was released.

| How it showed | Cause | Fix | Test in `tests/regressions/launch` |
| --- | --- | --- | --- |
| After `chmod -R` of a stopped space, a majority did not resume it. | The directory's id had the token's ctime. | The record has its inode and birth time. A restore that overwrites a shared directory's files in place is not detected. | `test_chmod_of_a_stopped_space_needs_every_voter.py` |
| `--data-dir /dev/shm` was refused in a rootless container. | Root has the overflow uid there. | A parent directory may have the owner of `/proc/version`. Files may not. | `test_root_owned_directory_is_refused_in_a_user_namespace.py` |
| An empty option that 0.4 had saved blocked `up`. | Saved values passed the new check. | They are skipped. | `test_saved_empty_option_prevents_a_resume.py` |
| A repeated `up` put two nodes on one host. | It returned a running node to its last host. | Nodes return only while none runs. | `test_repeated_up_puts_two_nodes_on_one_host.py` |
| After a crash under 0.4, a failed `up` lost the nodes' hosts. | No `members.json` had them. | `up` writes one first. | `test_failed_up_forgets_the_hosts_of_an_earlier_release.py` |
| A host got no node, because the node of its name was drained elsewhere. | The assignment had forgotten the move. | Such a host gets a new name. | `test_replacement_host_silently_gets_no_node.py` |
| After `chmod -R g+w`, a node did not save its logs. | The save refused files that others can write. | It checks only the owner. | `test_group_writable_logs_are_not_saved.py` |

The tester also found two cases that the [revocation of a start](failed-up-erased-the-logs.md) missed. Both kept the logs, but needed `recover`.

- **Only some nodes had the wrong host,** so the controller resumed and no start was revoked. The archive now names the missed start, with each group's initial
  hard state and position. A member acknowledges no vote or entry without changing those, so an unchanged group leaves the missed log current
  (`test_failed_start_on_some_wrong_hosts_consumes_the_logs.py`).
- **`--spill-dir` was not mounted.** The node now refuses to start. It cannot tell that from a lost directory, which therefore needs a marker deleted by hand
  (`test_start_without_the_spill_filesystem_consumes_the_logs.py`).
