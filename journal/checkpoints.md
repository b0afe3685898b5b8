# Checkpoints: the cut, the pins and the restore

## Problem

An export listed each shard at its own time and skipped what retired meanwhile. Beside running producers it exited with 0
and had no complete step. A checkpoint needs more: an acknowledgement must never be saved without the output that preceded it.

## Decisions

**The metadata is the shard's own snapshot.** A listing protocol for names, versions, runs, sequences and reclaimed names would repeat the
snapshot code and miss the next new table. The leader opens its copy-on-write snapshot source, and the command restores a `ShardState` from
the parts. The cost is that an export of one small stream transfers the metadata of all.

**Pins are delayed drops.**

| Option | Cost |
| --- | --- |
| Lineage pins | A log entry and 200 bytes for each version, and a resolver |
| A replicated cut, with detached rows | Survives a change of leader, but needs a replicated lease, and fills the shard's memory budget |
| **The leader delays the drops** | No replicated state, and nothing to leak. A new leader ends the pins, and the command takes a new cut. |

Only the last was built. A space whose leaders change more often than a checkpoint takes, under a high retirement rate, would need the second.

**Step completions do not invalidate a cut.** The home shard completes steps for some milliseconds after commits are held. Counting those
entries as changes would fail most attempts under load. Shards may instead differ by one revision of a run record, which the command reconciles.
A new run or a rollback that has reached only some shards makes it take a new cut.

**The restore replays puts.** A version's run follows from its commit time, so versions are put run by run, and the record is installed last.
Retention and the quota are off meanwhile: `keep_last` counted rolled-back gaps as newer versions, and a lowered `max_bytes` made an archive impossible to import.

## Measurements

Four local nodes, built with -O1, at a load average near 80; three runs each. The restore includes the start of the space.

| | Checkpoint | `up --restore` |
| --- | --- | --- |
| 50,000 names with one version of 100 bytes | 6.7 to 10.2 s | 10.6 to 13.2 s |
| 100 names with 500 such versions | 6.0 to 8.2 s | 3.9 to 5.6 s |
| 30 objects of 32 MB | 0.55 to 0.75 s | 1.0 to 1.7 s |

Beside a running stage, while nodes were restarted and frozen one after another, 40 of 40 checkpoints succeeded, and each restored a complete step.

## The nodes write and read

Every byte passed through the command's host: 1.5 GB/s on one machine, or 5.5 hours for 30 TB. A million small objects took 99 s to save and 86 s to restore, one round trip after another.

| Who does a node's share (by reasoning; the last was built) | Verdict |
| --- | --- |
| Coroutines on the data plane, over the store | The fewest copies. But a restore would repeat the client's logic for retries, forwarding and full nodes, and the command would still need its own path for a directory that no node sees. |
| Threads of the node, with a client | A hung filesystem keeps the node from exiting, and a buffer for a large object counts against the node's memory. |
| **A child process for each batch, which is a local client** | The command runs the same function when it must. The node only starts, polls and kills the process. A start costs some tens of milliseconds, so a node runs two, and the command does up to 64 MiB itself. |

Objects are not assigned in advance. Each worker takes the oldest waiting objects that its node holds, so a slow holder does less, and the pins still end in order. A batch that fails or is overdue returns its objects.
A repeated save only writes another pack, which the commit deletes. A repeated restore meets the versions of the first attempt, which may still be running. It accepts a refused put if that version exists with the right checksum; an import does not.

The command polls each task, instead of one long call through its node. The poll is the lease: a command that is killed, paused or cut off leaves no worker that holds views in an arena.

Small objects are read with `GetMany`, which does not know the cut's pins. A result that is missing or has another checksum is read again by its object id.

`benchmarks/checkpoints.py` on one machine with 32 cores, at a load average of 90 to 200 from other jobs; single runs.

| | Before | Workers | And batched names | Limit |
| --- | --- | --- | --- | --- |
| 200,000 names, 4 nodes: checkpoint | 22.1 s | 2.5 s | 2.7 s | |
| The same: restore | 35.6 s | 16.3 s | 6.5 and 10.7 s | |
| A million names, 8 nodes: checkpoint; an unchanged one | 99 s (another day) | | 14.5; 11.6 s | 10 s, in which 64 subscribers read them |
| The same: restore | 86 s (another day) | | 54 s | 25 to 30 s, at the peak rate of single puts |
| 60 objects of 20 MB, 8 nodes: checkpoint; restore | 0.72; 0.83 s | | 0.79; 0.71 s | The one disk |
| Bytes that the command wrote; that nodes sent for the checkpoint | 1,200; 922 MB | | 0; 0 MB | |

**What stands in the way.** Of the checkpoint's 14.5 s, 9 are the command's own CPU time, mostly on one thread that rebuilds each shard's state and the manifest. The restore is bound by the nodes' cores: each name is still a put with its own
replication message and log entry, and a second entry for its history. The data and consensus threads take 70% of the nodes' samples, and no function over 2%. 15 s needs a log entry and a replication message per batch.

The histories and acknowledgements have since been batched, with one entry for up to 512 names of a shard. At a load average near 130, the restore then took 51 s and the checkpoint 14.9 s, so that
shows no gain in time. Before it, 400,000 names cost about 300 µs of CPU time each, of which the data threads had 34% and the consensus threads 29%. The puts are still single. An idle machine restored a million in 18.3 s, in one run. Three later runs on one took 21.3, 22.4 and 20.4 s, and their checkpoints 9.8, 10.5 and 10.4 s.

**Failure.** With a thousand names in flight, an import of retired names filled a small shard faster than its leader reclaimed them. Those requests now wait for room, as puts do.

## Yielding the link

`benchmarks/checkpoint_links.py` sends each write to a pack over the node's rate-limited link first, as a network filesystem without a write cache would. Up to 16 threads of a node write at once,
and the link scheduler sees none of that. Workers keep the node's CPU priority, because a lower one would starve them beside ranks that spin, while their pins grow.

`BackgroundWriter` asks the node before each MiB whether a put or get is moving chunks, waits while one is, and flushes the MiB after writing it. A batch waits at most 1 s longer than it writes,
because an overdue batch is repeated elsewhere, and a slow checkpoint can fail at `--max-pinned`. It is used only on network filesystems.

| 4 nodes, at load averages from 110 to 190 | Hand-offs before | With it | Share of the links without hand-offs: before | With it |
| --- | --- | --- | --- | --- |
| 100 MB/s, hand-offs of 100 MB, objects of 10 MB | 1.52, 1.03 | 1.11, 1.08 | 73 to 79% | 67 to 73% |
| 50 MB/s, hand-offs and objects of 50 MB | 1.30 to 1.58 | 1.07 to 1.23 | 75 to 83% | 62 to 73% |
| 25 MB/s, hand-offs of 50 MB that use 80% of the time, objects of 5 MB | 3.96, 1.42 | 2.56, 1.45, 1.23, 1.18 | 84 to 91% | 82 to 89% |
| 5 and 2 MB/s, hand-offs and objects of 2 MB | 7.1 to 8.9 | 4.7 to 6.7 | 89 to 93% | 88 to 91% |

The second row used a new connection for each write, which penalizes small writes. The first also waits for the one disk behind the emulation.
A hand-off still waits for the up to 16 MiB that are in flight, which is 5% of 300 MB but explains the last row. Slices that shrink on a slow link were rejected on paper: they cannot tell it from a filesystem
with slow flushes, whose rate they would ruin.

| Share of the sum of the links, three checkpoints each | 4 nodes | 16 nodes | 64 nodes |
| --- | --- | --- | --- |
| 20 objects of 2 MB for each node, at 2 MB/s | 91, 90, 88% | 78, 79, 80% | 68, 69, 70% |
| 70 objects for each node, at 5 MB/s | | 85, 86, 82% | |

The target is 85%. In the first row the smallest batch is a seventh of a node's share, so we suspect the last batches; that was not traced.

## Not built

Nothing has been measured on separate hosts, or on a real network filesystem.

## Runs with a million objects, and on rate-limited links

A million small objects, on a 32-core VM with one disk, at load averages from 90 to 260. The target is 15 s each.

| Command | Operation | Seconds |
| --- | --- | --- |
| `benchmarks/checkpoints.py`, 8 nodes | Checkpoint | 14.9; 9.6 on an idle VM |
| | Restore | **51**; **18.3** on an idle VM |
| `benchmarks/resume_small_objects.py`, 3 nodes | From `up` until all are protected | **16.5**, **17.0** |
| `benchmarks/repair_small_objects.py`, 6 nodes (no target) | Repair after one node's death; drain of another | 3.0, 3.6; 8.3, 9.3 |

`benchmarks/checkpoint_links.py` emulates a network filesystem behind rate-limited links, on that VM at load averages from 100 to 340. The targets are 85% of the sum of the links, and hand-offs within 1.25 times.

| Options | Share of the links | Hand-offs meanwhile |
| --- | --- | --- |
| `--link-rate 2000000 --objects 20`, 4 nodes | 88 to 91% | **Up to 6.7** (2 MB) |
| The same, 16 nodes; 64 nodes | **78 to 80%; 68 to 70%** | **Up to 6.2; 7.4** |
| `--link-rate 100000000 --size 10000000 --objects 50 --hand-off-size 100000000` | **67 to 73%** | 1.08, 1.11 |

A hand-off waits for the up to 16 MiB that a node's workers have in flight, so small objects on slow links miss the target.
