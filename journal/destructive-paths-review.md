# Independent review of deletions, node exits and successful exits

Most known losses began where the code deletes a copy, ends a node or reports success. So a model that had
written none of the code found those places by `grep` and read each against P1 to P5, I3, I12 and I16 to I18.
It asked of each: what if the evidence for this step is stale, and what if the step before it failed?

The review is by reading. Every fixed defect has a test that was seen to fail before its fix. A second
model then read more: see [the second review](#the-second-review).

## The places

Paths are relative to `src/`. The numbers refer to the findings below.

| Deletes data | Files | Findings |
| --- | --- | --- |
| Drops, refused offers, unknown copies, ended puts, cancelled repairs, corrupt RAM | `node/replica/replica_{holder,offerer,claims,receiver,verifier}.cc`, `node/get/object_fetcher.cc` | |
| Eviction in the last flush; overflow; moves from disk to RAM | `node/replica/{replica_flusher,replica_overflow,repair_admission}.cc`, `store/block_displacement.cc` | 20 |
| Cache eviction; removal of files; holes; ballast | `store/{capacity_manager,copy_table,disk_space,file_disk,log_reserve}.cc` | |
| Rewrites and pack compaction | `store/{store,spiller,copy_verification,pack_compactor}.cc` | 3, 4 |
| The scan at a start | `store/{recovery,disk_tier,spill_format}.cc` | 5, 18 |
| Surplus replicas, fences and loss | `directory/state/{replica_policy,replica_tracker,claim_table}.cc`, `directory/{drop_sender,repair/loss_detector,cut/cut_table}.cc` | |
| Retention, stream deletion and name reclamation | `directory/state/{shard_state,retention,stream_sweeper,name_reclamation}.cc`, `cluster/stream_changes.cc`, `node/admin/admin_streams.cc` | 15, 21 |
| Rollbacks and `keep_steps` | `directory/runs/` | 22 |
| Regeneration and the release of pins | `directory/lineage/state/lineage_machine.cc`, `directory/lineage/leader/{pin_resolver,regenerator,recipe_monitor}.cc` | 6, 17, 23 |
| Truncation and erasure of logs and snapshots | `raft/{core,core_bootstrap,log_file,snapshot_file,snapshot_manager,file_storage,file_reclaimer}.cc` | |
| `recover` | `node/admin/admin_recovery.cc`, `cluster/recovery_changes.cc`, `directory/shard_opener.cc` | 6, 8, 15, 22 |
| `down --discard` and a failed `up` | `launch/stop_space.cc`, `protocol/space_directory.cc`, `node/node_process.cc`, `cli/up_command.cc` | 1 |
| Checkpoint packs; files that `export` and `get` replace | `archive/{checkpoint,checkpoint_directory,archive_file}.cc`, `cli/object_file.cc` | 2, 7, 16 |

| Ends a node | Files | Findings |
| --- | --- | --- |
| Signals, stop requests, start errors and unsupported formats | `node/{node_process,stop_signals,stop_requests}.cc`, `node/admin/shutdown_participant.cc` | 9 |
| The space directory's watcher | `node/space_watcher.cc` | 10 |
| Refused joins and drains | `cluster/{membership,map_changes}.cc`, `node/admin/admin_drain.cc` | 8 |
| Launchers | `launch/{stop_space,startup_monitor,local_space,remote_space,slurm,process}.cc` | |
| `ROSTRUM_CHECK`, and unchecked look-ups in the cluster map | Those that an I/O error, a shortage or a map can reach. The checks inside containers and allocators were only listed. | 8, 19 |

| Exits with 0 | Files | Findings |
| --- | --- | --- |
| `down` | `cli/down_command.cc`, `launch/{stop_space,flush_evidence}.cc`, `node/admin/admin_shutdown.cc` | 1, 12 |
| `node`, `create`, `init`, `up`, `drain`, `node-remove`, `recover` | `cli/{node_command,cluster_commands,up_command,recover_command}.cc` | 13, 14 |
| `run`, `worker` | `launch/run/`, `launch/process.cc`, `cli/worker_command.cc` | 11 |
| `checkpoint`, `export`, `import`, `up --restore` | `cli/{checkpoint_command,archive_commands}.cc`, `archive/` | 7, 16 |
| Commands on objects, versions and streams; `status`, `metrics` | `cli/{main,file_commands,version_commands,version_listing,stream_commands,status_commands,metrics_command}.cc` | |
| A client's exit with pending puts | `client/put/put_table.cc` | |

## Fixed

| | Sequence | Result | Fix |
| --- | --- | --- | --- |
| 1 | `down --discard`; a remote node is slow to exit; a new space starts in the directory. | The old node deleted the new token and settings. A node that flushed late recorded that flush in the new space. | Both compare the token first. |
| 2 | Two checkpoints write to a directory without shared locks. | The one that failed deleted the other's packs, so nothing could be restored. | A writer creates its pending manifest first. Cleanup deletes those of others, and then reads the current manifest. |
| 3 | A read error makes a synced block suspect; the sync of a flush fails. | The intact block was deleted, and a power loss took the new one. | The flush uses `RestoreBlock`, which keeps the old block. |
| 4 | The same error, or a failed compaction; then RAM fills. | Spill replaced a durable copy's block without a sync. | Spill skips durable copies. |
| 5 | A corrupt block is rewritten; at the next start both exist, and a sync fails. | The scan deleted the intact one. | It reads the older block before preferring it. |
| 6 | `recover` loses an input or its pin. | Only the input's shard starts a conversion, so the outputs kept one replica and counted as protected. | Each shard converts all outputs before it applies a new generation's map. |
| 7 | `recover` from a log that is older than the checkpoint; the next checkpoint. | It succeeded, and deleted the only copies of the missing versions. | It fails while the space lacks a version of the previous checkpoint. |
| 8 | The recovered controller's map lacks a node that was paused. | The node aborted without a flush. | It rejoins. Three other look-ups had the same assumption, and were fixed without tests. |
| 9 | A starting node fails to write its contact file. | It exited without a flush, although it was already serving. | It flushes. |
| 10 | The token is deleted; `up` or `create`. | The command failed, but wrote a new token, on which the watcher ends every node. | It writes none. |
| 11 | The parent of `rostrum run` ignores SIGCHLD. | Every child's exit code read as 0, so a failed stage succeeded. `worker` and the launchers share that code. | `main` restores the default action. |
| 12 | `down` while the directory lacks its settings or token, or is unmounted. | Exit 0, with all nodes running. | Exit 3. |
| 13 | `node --stop` with a flush that fails. | Exit 0. | It requires the shutdown record. |
| 14 | The space directory is removed, and the flush fails. | The node exited with 0. | It returns the flush's error. |
| 16 | A bit flips in a checkpoint's pack. | Later checkpoints reused it after checking only its size, and succeeded. Only the restore failed. | A checkpoint verifies what it reuses. |
| 20 | The header check after a flush finds damage, and the rewrite fails. | The node still recorded its flush. | It flushes again, and reports that result. The same fix was made independently. |
| 23 | A regenerated version is lost again; its original holder returns with a failing but readable disk. | The offer was refused, which deletes the last copy. | The version takes it back. |

For 2, rereading the manifest before each cleanup is not enough: a writer can still commit between another's
read and its deletions. For 6, a stored recovery time would have converted only the older outputs, but needs
a new snapshot field; the order of two proposals needs none.

## The second review

It read `RemoveUnusedFiles`, `PrefersOlderBlock`, the fixes for 6, 7, 16 and 23, the changes to `src/` from
22acf69 to 2dcd835, `node/replica/replica_flusher.cc`, `top`, and the deletions and shared exit paths of `bench`.
It did not read the other fixes above, and nobody has read its own. Each test failed before its fix.

| | Sequence | Result | Fix |
| --- | --- | --- | --- |
| 15 | Every node crashes; the controller is recovered from a log that lacks an update which extended retention. | The shards applied the old settings, and retired retained versions. | The founder takes the newest stream table in any running node's shard logs. |
| 21 | A shard is away while a stream is deleted, 1,024 others are deleted, and the first is created again. | The shard kept the old names. | The entry's `forgotten_deletion_epoch` shows that it was added again. A stream that the shard knew as undeclared still keeps its names. |
| 24 | `recover`; `list`. | It omitted reclaimed names, although their latest version reads as lost. | A recovered shard scans them too, 512 per request. |
| 25 | A block gives read errors, and is rewritten; at the next start both exist, and a sync fails. | The fix for 5 kept the unreadable block, and deleted the intact one. | An unreadable block never replaces a readable one. |
| 26 | The space stops answering during `top --count`. | Exit 0. | It returns the last frame's error. |

For 15, the first attempt read the shards' applied maps, and its test still failed: a restarted voter applies
nothing until it has a leader, and a lost shard never has one. Reading the log needs no leader, and uncommitted
entries count, because the controller had committed every map in them. That scan is one step of the loop.

The fix for 16 read the packs through the page cache, which hides corruption on the disk from the host that
wrote them. A checkpoint now evicts their pages first. No test covers that.

For 24, a `list` on a recovered shard takes time in proportion to the matching reclaimed names, also those put
after the recovery, until their stream is deleted. None of these costs was measured.

## Open

These follow from reading, and were not reproduced.

| | Sequence | Result |
| --- | --- | --- |
| 17 | A regenerated version is lost again; its original holder returns, and cannot read its copy at that moment. | `RestoreOriginalObject` accepts only a readable copy, so the offer is refused and the copy deleted. Accepting it would unlist the regenerated replicas, whose holders may return, and deferring it would block the holder's other offers. |
| 18 | At a start, both blocks of one object give read errors, and the older one is corrupt. | The scan keeps the older one. |
| 19 | `mmap` fails in `AlignedMemory`, as under a strict overcommit limit. | The node aborts, as it does for any failed allocation. |
| 22 | A shard is recovered from a log that is two rollbacks behind, and a holder of a rolled-back version returns. | The shard applies only the last rollback, so that version is readable again. |
| 27 | The last flush finds its disk full; the partner's synced copy has a flipped bit that no scrub has found. | The partner confirms it without reading it, so the intact replica is deleted. |
| 28 | The founder of a recovered controller crashes between its election and its first commit. | It has the newer map and stream table only in memory, so it continues from its log, as in 15. |

## Suspicions that were wrong

- `down` might tolerate a silent domain while a version is unavailable. Such versions also count as under-protected.
- Eviction in the last flush deletes a claimed copy without its shard. It requires a synced copy on a holder that never evicts.
- A repair that replaces a quarantined copy might free its file too early. The claim holds it until the new copy is complete.
- `node-remove` might end a node that was only cut off. It clears the process id, so the node rejoins.
- `bench campaign` might delete a user's `--shared-dir` or streams. It deletes only a random subdirectory, and streams named `bench-RUN-*`.
- A checkpoint's cleanup might delete the packs of a writer that starts meanwhile. It lists the packs before the pending manifests.
