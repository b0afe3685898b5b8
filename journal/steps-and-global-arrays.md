# Steps and global arrays

## The geometry is in the object's header

A block's offset and global shape could be in its version's record or in its object's header. They are in the header (format 2):

- A reader needs the header anyway, for the dtype and offsets of plain arrays and of data that older releases wrote.
- Archives, repair and lineage keep the geometry without knowing of it.
- A shard's memory does not grow with the number of blocks.

It costs one more request to each holder for each step. Also, the geometry of a lost version is unknown: a box that other blocks cover can
still be read, but `arrays` and `blocks` raise `LostError`.

## Leases are soft state, and partial acknowledgements are logged

A step is consumed when the group has acknowledged all its versions. Leases of steps are soft state of the home shard's leader, which members
send again to a new leader. The partial acknowledgements of a collective group were too at first. But if a rank acknowledged a step and exited, and the
leader then changed, the step waited for that rank's restart.

| Option | Result |
| --- | --- |
| The reader's node, or the other readers, repeat the reports of one that has ended | Still lost if that node is the leader, or if the ranks run one after another |
| Each rank acknowledges the versions as a group of its own | `size` times the acknowledgements of every name |
| One log entry in the home shard for each start and each `ack` | Chosen |

An `ack` now costs one commit, and the one that completes a step of several readers three instead of one. In exchange, collective readers need no thread,
no periodic report and no list of their steps, and a replaced reader is fenced at once under every leader. The table is in the snapshot's header, so it has limits:
it evicts the groups that have reported least recently, first those without a pending step, and the lowest steps of the group that has the most.

## Steps that retire before the run decides on them

`retired_count` first used only the home shard's list of complete steps. With `keep_last`, a step could retire before the home shard had
learned that it was complete, and was then skipped without being counted (5 of 30 runs of the test). Every shard now reports its complete
steps and its first pending step without versions, and the scan waits there for the run's decision.

## Measurements

benchmarks/global_arrays.py, 4 nodes on one machine with a load average between 27 and 131; medians of four steps.

| 1.94 GB from 24 cubes to 8 readers | Rostrum | ADIOS2 SST |
|---|---|---|
| Slabs, three runs | 0.36, 0.32, 0.35 s | 1.62, 1.49, 1.73 s |
| Pencils, three runs | 0.22, 0.36, 0.34 s | 0.98, 1.88, 1.44 s |

Before [whole chunks were downloaded as they are](selections.md), slabs took 0.73 s, and SST 1.26 s in the same run.

## Waking a reader

A step of 600 blocks was delivered 16 to 21 ms after its last commit; the target is 10 ms. A waiting reader was woken by the run's record, which follows a report and an update that
are each limited to one in 5 ms, and two commits. But a reader decides from the versions themselves, so any hint will do.

| Option | Result |
| --- | --- |
| Shorter rate limits | Each update asks every shard and commits in all of them, also for streams without a step reader. Not tried. |
| A reader waits at every shard | One long poll for each reader and shard, and a scan at each batch of commits. Not tried. |
| Each shard sends its count when its last name has put the step, and the home shard adds them | Chosen: `CompletionDetector`. It costs one request for each shard and step, and only while the stream has a step reader. |

| From the last commit to the delivery | Before | After |
| --- | --- | --- |
| `StepDeliveryTest`: 24 empty blocks in simulated time, which has no CPU time or sync | 8.7 to 9.3 ms | 1.4 to 1.9 ms |
| 600 blocks on an idle 32-core VM, medians of 20 steps in five alternating runs | 12.8 to 14.4 ms | 9.0 to 9.9 ms |
| The slowest step of each of those runs | 17 to 22 ms | 13 to 16 ms |
| 600 blocks, medians of 20 steps in three alternating runs, at a load average of 170 on 32 cores | 19.4, 21.1, 23.7 ms | 14.4, 16.3, 14.2 ms |
| `get_step` of that step in the same runs | 12.4 to 12.6 ms | 12.5 to 13.3 ms |

What remains is CPU time in sequence. A `get_step` of 600 blocks takes 8 ms on the idle VM. It took 17 ms of CPU time on the loaded one, and at least 7.2 ms of wall time: 5.8 ms in the client, 5.5 ms in its node and the rest in the
shards and holders. About half is for the headers. No function has over 6% of the profile, so only fewer copies of each version's description would help.
Reading the headers in four concurrent requests instead of two gained nothing: 9.8 to 11.8 ms, against 9.9 to 10.8 ms in four alternating runs at a load average of 100.

## Runs of a step of 600 blocks

`benchmarks/global_arrays.py --only blocks`, on 4 nodes of an idle 32-core AMD EPYC VM: a step of 600 blocks reaches a Python subscriber, with their headers, **9.0 to 9.9 ms** after its last commit (target: 10 ms).
These are the medians of 20 steps in five runs; each run's slowest step took 13 to 16 ms. A `get_step` of it takes 8 ms, and its `ack` 3.5 ms.
