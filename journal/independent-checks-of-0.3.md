# Independent checks of 0.3

Each tester was a model that had not written the code, and worked on unchanged programs.

| Code | Part | Coverage | Finds |
| --- | --- | --- | --- |
| 0.2 | Core | 13 campaigns with 417,410 records and 191 faults, with its own checker; about 110,000 calls against an exact model. No safety violation. | 8, from reading and directed tests |
| 0.2 | Clients | 10,178 puts under faults; 26,100 with short timeouts | 10 |
| 0.2 | Operator's tools | About 60 rounds with `tolerated_failures=2`; 18 checkpoints restored; malformed frames | 10 |
| Fixes | Launch and clients | Variants, and comparison with 0.2 | 14, of which 12 regressions |
| Fixes | Shards, cluster and disks | The same; 78 rollback histories against a model | 11, of which 8 |
| Fixes | Archives, lineage and delivery | The same; 9,154 versions under faults | 10, of which 6 |
| Fixes | Capacity, recovery and transfers | 5 campaigns with 57,790 calls and 57 faults, without a violation | 8, of which 4 |
| Fixes | The later ones, and the changed tests | Directed tests | 4, of which 2 |

Two finds were made twice. The worst regression crashed shard leaders at the resume of any space with a run. The corrections
that followed these checks have not been tested independently, and the check of every promise has not been repeated on them.

## Changed tests

No limit, timeout or seed of a fault test changed.

| Test | Change |
| --- | --- |
| `InvariantChecker::CheckRestoredOriginal` | It required that a restored object be readable, which was the bug of deleting an unreadable last copy. It now accepts a quarantined replica if no other is live, and covers every earlier object. The review called that part weaker. It also found a skipped case, which is checked again. |
| `ChecksumClusterTest` | It allows the log entries with which an idle shard keeps ages, and still requires exactly one comparison. |
| The stream workload and the history checker | A first `create_stream` can be refused, but only if it has a retention condition and a put can have preceded it. The workload then deletes the stream and repeats. |
| `test_crashes_during_the_upgrade_lose_nothing` | For a space of 0.2, whose logs are continued, a changed file counts as progress. |
| The batch host's reboot in `test_slurm.py` | Slurm once saw one reboot twice, so the next allocation waited for ever. The test resumes the host until it is idle. |

A review found the first version of the rule for refused creations too lenient. It now requires that each condition can be met.

## SIGHUP from the kernel

Two fault tests failed at the same millisecond because their nodes got SIGHUP from pid 0. The shell that had started pytest in the
background had just exited. That orphaned its process group while a test had a node stopped, so the kernel sent the group SIGHUP.
Two reproductions that were started in the same way had waited in vain for a paused node; their logs were not kept, and about 1,090
repetitions passed. This may also explain the client that [once died of SIGHUP](independent-check.md). Run the tests in the
foreground, or with `setsid`.

## Second pass

Six more independent testers (models) worked on real processes.

| Part | Coverage | Finds | Regressions among them |
| --- | --- | --- | --- |
| Core | 39 promises; 320,511 records under 186 faults without a violation; models of rollbacks and groups; 63,600 undecodable frames | 10 | 3 |
| Clients | 28 runs under faults, 14 DDP runs, 243 loop shapes | 10 | 5 |
| Operator's tools | Upgrades, restores and imports of random streams. It was cut short, and ran neither `recover` nor partitions. | 3 observations | Not compared |
| New fixes: network, disks, quotas | Two checked campaigns, about 54,000 calls | 4 | 3 |
| New fixes: groups, sequences | About 145,000 puts with rollbacks | 7 | 5 |
| New fixes: recovery, restores | Not remote voters, unshared directories or checkpoints during partitions | 3 | 2 |

The corrections for the last three rows have had no new tester. Two of their finds are only listed as known issues: uneven integer sequences, and old steps after a restore.

A reviewer (a model) read the changed tests. Eight former expected failures had got longer timeouts or smaller workloads with their fixes.
Seven have their limits back. `test_rebalancing_with_late_acks.py` waits 30 s instead of 5, as the reviewer proposed. It judged
`invariant_checker.cc` stricter than in 0.2, and `creation_checks.py` and `CutTableTest` weaker but justified. The first of those
still counts any acknowledgement of a group, also a failed one.
