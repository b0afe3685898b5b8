# An independent review of changed tests and exemptions

**Problem.** Since a493728, 77 existing files of tests, harnesses and checker rules had changed, each with the code that it
tests. A model that wrote none of them read every changed line, and asked which wrong behaviour the new version accepts.
All runs were on a machine with a load average near 100.

## Too loose, and tightened

| Change | What it accepted | Now |
| --- | --- | --- |
| *Lost* from `find_complete_step`, judged by the stream's protection | The manual promises that answer, so the direction was right. But one lost step excused it although another was readable. The history that prompted the change was not kept, so that failure itself stays unexplained. | Rejected if any step was complete and readable throughout the call. |
| *Lost* and *retired* from `begin_run` | *Retired* had no rule at all. | The same rule. |
| `list` ignores rolled-back versions | Both behaviours, so also the released bug of omitting a name whose checkpoint is live. | An omission needs a retirement other than a rollback, or every version rolled back. |
| `keep_last` ignores rolled-back versions | Only the rule for late retirement had changed, so the released data loss passed. | It is an early retirement, unless the stream's settings changed. |
| The fork tests run under AddressSanitizer | They stopped all other threads in every build, so no build forked beside a running thread. | Only that build stops them. The cause is in its allocator, so that is justified. The review ran no sanitizer. |
| `RaftCluster` has five domains instead of three | With three, 3 of 26 host tests fail, rightly: a cold start then needs all five voters, as the manual says. The other 23 had lost the three-rack layout needlessly. | They run in both layouts, and a new test fixes the boundary in three domains. |
| Fault pairs: the last intact copy may vanish while a holder has a damaged one | Also a drop of the intact copy on another host. | Only an eviction by the host that had it in RAM. All 462 combinations pass. |
| The fault harness's wait for repair, **which had not changed** | `status` now omits drained nodes, so the wait ended before such a node had rejoined. | It requires every node. |

The last one showed as a drained node that never exited, in a 100 s run of random faults. I first suspected a stale map
in the drain's coordinator. Draining one node repeatedly failed 3 of 3 times with that node still up: the second
`drain` had found it already drained, before its new process joined.

## Accepted

| Change | Reason |
| --- | --- |
| The teardown suppresses `rostrum.Error` from `close(timeout=0)` | The released `close` reported no failed put, so nothing that was checked is hidden. The log and exit code checks still follow. |
| `FailedSyncStopsTheMember` is replaced | Stopping was the fault. The new test requires that nothing is acknowledged, then full convergence; another covers the rewrite in a new segment. |
| The Slurm script's test is replaced | Stricter: a silent crash, no word to Slurm, two launchers, and the run that computed each step. It omits "Stopped." only if the batch host crashed. |
| `ShortPauseCausesNoHedge` first stalls another node | **Weaker, by design:** in a quiet space, a first pause of 250 ms can now redirect a put. That costs a transfer, not an answer. The long pause's limit is tighter. |
| A regeneration commits with one replica | Its inputs stay pinned, which the simulator checks separately. |
| A corrupt spilled copy is offered as unreadable | It must not count as protection, and the invariant checker now requires that. |
| Lineage tests wait for verified workers; updates pass `force`; the log test sends fewer, larger messages; overflow tests fill the disk | Each follows a changed interface, with the same assertions. |
| New skips | They need root, a mount, a cgroup or a build without a sanitizer. |
| Fault pairs: a loss is allowed if the failure precedes the detection, or a full space reports a problem | That is two failures at once. No node may delete a last copy even then. |
| Fault pairs: damaged logs are always detected before a rack is replaced | Otherwise two domains have stale logs, beyond the tolerance. |
| Fault pairs: no availability after a cold start until the rack returns | The recovery quorum needs it. Every version is read afterwards. |

The fault pairs have two gaps in coverage. They use at least four racks, and a default run has 22 of the 462 combinations.

## The checker's three allowances

| Allowance | Verdict |
| --- | --- |
| Heap limits are skipped under sanitizers | Kept. The release build enforces them. |
| A put lists too few replicas | Kept. Each missing one needs its own domain with a fault or a stop, and the simulator checks the commit itself. |
| An unreplicated version is lost for 5 s after a recovery | Kept. It applies only with `tolerated_failures=0`, to versions that existed before, and excuses no later read. |

A loss is still excused by faults of any nodes, not only of the holders. The fault pairs' oracle has no such weakness.
