# What became of the unconfirmed leads

Independent testers and a code review (models) left leads that they had seen once or only read. These are the ones that suggested
lost data, a wrong answer, a crash or a hang. "Read" means that the code was read again and nothing was run.

## Reproduced or fixed

| Lead | Entry |
| --- | --- |
| `close_stream` overtakes `put_async` | [stream-calls-overtook-puts](bugs/stream-calls-overtook-puts.md) |
| Blocked puts of one stream fail the others | [one-stream-took-all-put-slots](bugs/one-stream-took-all-put-slots.md) |
| A refusal reads as an unknown outcome after a restart | [put-on-closed-connection](bugs/put-on-closed-connection.md) |
| Negative timeouts in C | [negative-timeouts-in-c](bugs/negative-timeouts-in-c.md) |
| Tensor subclasses lose attributes | [array-likes-that-change](bugs/array-likes-that-change.md) |
| A forked child joins a new space | [client-copies-and-their-space](bugs/client-copies-and-their-space.md) |
| A `latest` member takes a backlog | [handover-to-latest-member](bugs/handover-to-latest-member.md) |
| Closing an undeclared stream declares it | [first-stream-creation](bugs/first-stream-creation.md) |
| Lists and start positions beyond a frame | [reply-sizes](bugs/reply-sizes.md) |
| The cluster map beyond a frame | [cluster-map-beyond-a-frame](bugs/cluster-map-beyond-a-frame.md) |
| Counters of deleted streams | [status-of-deleted-streams](bugs/status-of-deleted-streams.md) |
| Sequences after a rollback | [rollback-of-retired-versions](bugs/rollback-of-retired-versions.md) |
| Eviction after a failed sync | [eviction-after-disk-failure](bugs/eviction-after-disk-failure.md) |
| Unreadable files or a hung scan at a start | [unreadable-files-at-start](bugs/unreadable-files-at-start.md) |
| A deleted `spill` directory | [spill-directory-faults](bugs/spill-directory-faults.md) |
| A refused `begin_run` fences | [refused-begin-run](bugs/refused-begin-run.md) |
| Steps of run 0 | [first-start-after-run-0](bugs/first-start-after-run-0.md), [exact-old-steps](bugs/exact-old-steps.md) |
| An unreachable shard as a `lost` event or failed regeneration | [unreachable-shard-events](bugs/unreachable-shard-events.md) |
| Bursts on slow links; false suspicions | [transfer-collapse](bugs/transfer-collapse.md), [suspicion-storm](bugs/suspicion-storm.md) |
| `get -o` through a link; its mode | [get-through-a-link](bugs/get-through-a-link.md), [get-keeps-permissions](bugs/get-keeps-permissions.md) |
| `put -` at an offset; a hostfile from a pipe | [put-at-an-offset](bugs/put-at-an-offset.md), [hostfile-line-endings](bugs/hostfile-line-endings.md) |
| `--min-nodes`; overwritten process records | [saved-min-nodes](bugs/saved-min-nodes.md), [overwritten-process-records](bugs/overwritten-process-records.md) |
| Idle connections to the exporter | [metrics-beside-idle-connections](bugs/metrics-beside-idle-connections.md) |
| `mpirun` gets hosts outside its job; hosts without a node | [hosts-without-a-node](bugs/hosts-without-a-node.md) |
| The founder restarts during `recover` | The command fails after two probes (`AwaitBootstrap`); see also [founder-crash](bugs/founder-crash.md) |
| `checkpoint --stream` deletes other streams | [partial-checkpoint-guard](bugs/partial-checkpoint-guard.md) |
| Simultaneous imports; an import after `retire_after_step` | [import-reservation](bugs/import-reservation.md) |
| Imported numbers above 2⁴⁰; a stale start of `latest` after `recover` | [counters-after-recovery](counters-after-recovery.md) |
| A twice regenerated version | [former-objects](bugs/former-objects.md) |
| Provisional trust without a check | [unverified-producers](bugs/unverified-producers.md), [worker-input-failures](bugs/worker-input-failures.md) |
| `--disk` after resumes or a timed-out `down` | [disk-excess-after-resume](bugs/disk-excess-after-resume.md), [disk-limit-during-flush](bugs/disk-limit-during-flush.md) |
| An interrupted flush; a stalled sync; a stall as a full disk | [interrupted-flush](bugs/interrupted-flush.md), [stalled-sync-error](bugs/stalled-sync-error.md), [flush-error-codes](bugs/flush-error-codes.md) |
| `retire --lost` outside the log entry | [retirement-of-returning-versions](bugs/retirement-of-returning-versions.md) |
| `shard_memory` without a reserve for a slow rank | [lagging-names](bugs/lagging-names.md) |
| An expired charge competes again | [quota-across-leader-changes](quota-across-leader-changes.md) |

## Not a bug, or not reproduced

| Lead | Outcome |
| --- | --- |
| Raising `tolerated_failures` collapses repair | Run once on 20 nodes with 16 shards and 2 MB/s links. 2,000 versions were protected in 20 s, and no put failed. |
| `export --skip-lost` omits intact versions | Read: it skips only a version whose loss verdict is current. |
| Recipe requests skip the map wait | Read: they await it. |
| The floor's sweep survives a deletion | Read: a lower floor or another `keep_steps` restarts it, and each commit checks its own version. |
| `drain` abandons unknown copies | Read: no call can read them, and they stay in the node's data directory. |
| A failed repair target raises the others' reserve | Read: true until it next succeeds or restarts. It delays puts only while repairs are pending. |
| A standby exits in a silent space | Read: after its `--timeout` of 15 minutes, with an error. |

## Not examined further

| Lead | State |
| --- | --- |
| Merged Slurm rack labels change once the job has lost a host | Read: it needs hosts on two leaf switches, the loss of one, and a restart of only some nodes. Not run. |
| One DDP rank plans a batch again | The code has been rewritten since. Not run. |
| A forked child pins its parent's prefetched objects | It costs memory until the child exits. Not run. |
| Pins of a checkpoint exhaust `--max-copies` | Not run. |
| Recovered pack blocks are not compacted above `--disk` | Seen once, without a stall. Not run again. |
| Overflow assumes 8 MB/s, and does not cancel a slow target | Read: still so. The source keeps its replica. Not run. |
| A put beyond the deduplication window gets backpressure | A [known remainder](bugs/decided-puts-without-capacity.md). |
| A durable put without disk space fails as *unavailable* | Seen twice. Both errors mean that it did not commit. |
| One replica is listed just after `survivable_failures` was 1 | Seen once in 48 samples. |
| An archive of 0.1 imports an undeclared stream as declared | That format has no such flag. |
| `up` of a resume fails while the controller's leader cannot reach a voter | Seen once. The space serves. |
