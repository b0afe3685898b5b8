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

## Not built

Holders do not write their own objects, and the reads have foreground priority. One host's link bounds both directions.
