# The last independent check of the promises of 0.4

A tester (a model) that wrote none of the product's code recorded what clients sent and received while nodes failed, and applied the
[history checker](../../docs/fault-testing.md#the-checker). Everything ran on one shared machine with a load average of 30 to 1,000 on 32 cores.

**On commit b00ab288, 25 histories with 1,277,320 records and 564 fault records had no violation**, and no call with a 30 s timeout expired.
A silent crash counts as two fault records, a partition and a kill. Drains, stops and slow parts count too.

| Tests | Settings | Histories | Records | Fault records |
| --- | --- | --- | --- | --- |
| `soak_launched_space.py`, 120 s each, seed 601 | `up --hostfile` with the defaults, apart from `--ram` and `--disk` | 7 | 486,528 | 222 |
| Its paired faults and checkpoints, 100 s, seed 603 | The same with 12 nodes and two tolerated failures, of which one occurs at a time | 2 | 158,423 | 55 |
| `soak_exchange.py` with ADIOS2 2.12 without MPI, 100 s, seed 602 | As the first row | 2 | 54,025 | 73 |
| `soak_groups_and_steps.py`, 40 s each, seed 604 | `failure_timeout` 2 s | 6 | 235,990 | 70 |
| `test_random_faults.py`, 30 s each, seed 605 | The same | 8 | 342,354 | 144 |

```sh
ROSTRUM_FAULT_SEED=601 ROSTRUM_FAULT_SECONDS=120 make test-cluster TEST_JOBS=2 TESTS=tests/faults/soak_launched_space.py
```

The nodes relayed at least 1.7 GB, hedged 0.7 GB and read 8.6 GB from their disks. On earlier commits, 44 further histories with 2.5 million records passed, five of them under
AddressSanitizer and UBSan. Their ADIOS2 programs used the client library of 5d4f747b. A temporary log line confirmed that the faults start the detours of late transfers, though only a few times a minute.
Thirteen earlier runs failed: three from the findings below, two from rules that were too strict, and eight from mistakes in the new drivers.

## Promises

| Promise | How it was checked | Evidence |
| --- | --- | --- |
| P1: an acknowledged version stays readable, with replicas in distinct domains | The checker, and a read of every version at the end | 180,136 puts |
| P2: one whole version, and a latest that is not stale; byte ranges and single arrays | The checker, and a comparison of every byte | 79,278 gets, 286,405 comparisons |
| P3: order without gaps; groups with `max_in_flight`, `ack_timeout`, parking, `ack_async` and `ack_many` | The checker. Every backlog must empty, and every subscription end. | 163,979 events, 124,766 acknowledgements, 3,541 nacks |
| P4: backpressure, quotas, and no early retirement | The checker, in full spaces too | 2,796 refusals |
| P5: *lost* only beyond the protection level | The checker, with unprotected streams, excess faults and power losses | 969 such answers |
| A failed put stays invisible, a sequence commits once, and one client's puts keep their order | The checker, with timeouts from 0.3 ms and chains of 12 asynchronous puts | 7,144 timeouts, 13,364 repeated sequences |
| Stream changes, deletions and rollbacks | The checker | 1,312 calls |
| Steps, `Block` and `step.read`; runs resume from the newest complete step | Each element encodes its run, step and index. Every reader must get every step. | 23,372 reads, 4,341 `get_step`, 422 runs |
| `list_versions`, `get_many`, `retire_all` and `VersionDataset` | Against the owner's own record. A `retire_all` that timed out must spare later puts. | 1,739 listings, 5,298 batches, 404 retirements, 798 epochs |
| `commit(batch_ids)` acknowledges exactly those batches | The retained versions after each commit | 781 commits |
| A checkpoint is one instant, and restores whole | One time must follow every put, acknowledgement and retirement that it has, and precede every other. The comparison caught each of nine altered states. | 22 checkpoints and restores; in 15 of each, a worker, node or command was killed or paused |
| `down` and SIGTERM keep everything, also with `--spill-dir` and lost RAM | The checker, across each stop | 31 stops in all histories |
| After a power loss of all diskless hosts, `recover` keeps the last stop's versions and repeats no number | The checker's rules for recoveries, and a read of those versions | 3 recoveries |
| ADIOS2 programs print the same as through BP5 | A comparison of their output | 42 exchanges |

## Findings

| Finding | Found by | State |
| --- | --- | --- |
| After `recover`, a subscription to an exact name and a further pattern got a false `lost` event from each other shard, then repeats, and never ended. | The first history with power losses | Fixed |
| `checkpoint --stream` during a resume reported an intact version as lost, and advised retiring it. | One history | Fixed |
| A damaged chunk index made an upload wait for its whole timeout. | Targeted damage of each header field | Fixed |
| The status frames of the bulk plane had no checksum. | Reading the earlier tester's fixes | Fixed |
| `up` did not name `recover` when only a shard was lost. | One history | Fixed |
| After `recover`, `get_step` raises `NotFoundError` for a step that only the lost entries completed. | A single case | Added to the manual |
| A client library of commit 5d4f747b passes the handshake of b00ab288, since both have wire format 3, and then repeats each TCP upload until its timeout. Releases are refused. | A stale library hung the first ADIOS2 run on b00ab288. That run is not counted. | Fixed after that commit |

The earlier tester's fixes were read: frame checksums, the acknowledgement of a step with a lost version, `fill_value`, stalled holders, and node names on new hosts. Apart from the status frames, nothing was found.
Single cases moved a diskless space to other racks, and to new hosts after a drain and a power loss. Another killed every node at random times during `up`, in 14 spaces.

## Exemptions and changed tests

| Change | Verdict |
| --- | --- |
| After `recover`, the checker lets a group member's next event of each name go back. | The tester's own. The manual says that acknowledgements are forgotten. |
| `test_power_losses` puts every name before its first stop. | The tester's own. The manual says that patterns omit a name without a record or a copy, which one history showed. |
| `RollingRestartTest` has 6 KiB durable objects again, and waits for a refusal; `DurableCapacityTest`; the partition of `FullSpaceTest`'s seeds | Stricter, or as strict |
| The Raft simulator damages no further domain until a stale voter has caught up. | Slightly narrower, and accepted: `status` and the manual say the same, and a new check covers promotions. |
| `test_group_drains` must pass within 120 s instead of being allowed to fail at 10 s. | Accepted. The 10 s are now simulated, without dropped packets, so the known issue stays. |
| A pinned Raft seed and a test of unscanned names became direct tests; `test_up_before_sigkill` waits 60 s; a damaged upload is a reported index; a thousand clients run at a low priority | As strict for their bugs |
| The lineage scenarios extend their 10 s of setup while plain commits are late too. | Accepted: one put must still rely on lineage. |

## Not checked

- Several hosts, added latency and reordering, a network filesystem, Slurm, and ThreadSanitizer.
- Two simultaneous failures with two tolerated, hand-off times, and every promise of scale or speed.
- ADIOS2 with MPI, several training ranks, and the C and Fortran interfaces, apart from the engine's calls.
- `rostrum run`, export and import, upgrades, monitoring, security and limits. Only the ordinary tests cover them.
- A hang of `--spill-dir`, and a killed checkpoint or restore command.
