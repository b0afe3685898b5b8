# Latency during snapshots and voter changes, and ten million versions

## Problem

Put and get should keep their p99 within 1.25 times that of an empty space while a shard takes a snapshot or replaces a
voter. `bench metadata` first showed 2 to 5 times during a snapshot, and 18 to 154 times while a voter was added.

The first answer came from reading the code: a pause between snapshot parts, gradual freeing of the compacted log, and
smaller batches of log replay. Measured later on an idle 32-core VM, it left 2.2 (put) and 1.3 (get) during a snapshot,
and 36 and 29 while a voter was added. That is the "before" below.

## Wrong guesses

- **The transfer of leadership to the new voter.** There is none, because placement keeps the leader. But with one of
  five nodes down, every group shrinks to three voters. The node's return therefore adds two voters to each of four
  shards, and one of the two is a busy node that leads another shard. In a profile, the longest runs of samples were
  nearly all that node's consensus thread, restoring parts and replaying the log, and otherwise leaders in `CopyEntries`.
- **A snapshot's writes delay log syncs, so smaller writes will help.** Five threads synced 200 bytes each beside one
  writer, on a shared disk. No write pattern stood out from the noise. Deleting the file did: the filesystem discards
  freed blocks, and closing 96 MB took 39 ms.

| Beside the syncs | Their p99 |
| --- | --- |
| Nothing | 4.1 ms |
| `fdatasync` per MiB, at 25 and 100 MB/s | 4.3, 2.3 ms |
| `sync_file_range` per 64 KiB, at 25 and 100 MB/s | 6.2, 3.6 ms |
| Closing the unlinked file | 16.1 ms |
| Truncating it by 1 MiB every 2 ms | 4.5 ms |

## Changes

| Change | Its own effect |
| --- | --- |
| A snapshot is restored into a separate state on the snapshot thread, and swapped in | Takes every part off the loop, and the final sort: 160 to 290 ms for 2.5 million versions |
| A learner gets 64 KiB of backlog per round trip, not 4 MiB | Aimed at runs of 5 to 9 ms on the leader. Not confirmed; see below. |
| Replaced files are freed in steps | The last two rows above |
| Members take snapshots at different log sizes; compaction uses a binary search | Not measured separately |
| Transfers and restores are paced per node, not per group | See the next table. Adding the voters takes 6.5 s and not 2.8 s. |

Pacing was chosen on 400,000 versions, with the first four changes, logs on tmpfs and a busy machine. The figures are
the get p99 while voters are added, relative to the empty space, in two alternating rounds.

| Pause per part and group | p99 |
| --- | --- |
| 2 ms for transfers, none for restores | 2.3, 1.4 |
| 2 ms for both | 1.3, 1.9 |
| 6 ms for both, close to 2 ms per node | 1.05, 1.6 |

That is weak evidence, and pacing prolongs the time with fewer voters. So it applies only to a learner, and ends when
the log outgrows the snapshot.

| A million versions, idle VM; put and get | Before, one run | After, three runs |
| --- | --- | --- |
| During a snapshot | 2.2 and 1.3 | 1.29 to 1.43, and 1.10 to 1.38 |
| While voters are added | 36 and 29 | 2.2 to 4.4, and 2.2 to 3.1 |

The "after" includes unrelated work on the commit path, and two changes of method. A snapshot's window used to end with
its last part, and now includes the rename, the compaction and the deletion. The probes' intervals now vary, because
with fixed phases the same calls collided for a whole round. Pacing also lengthens the window, which lowers the share
of calls that any single pause hits. The slowest call, which has no such bias, went from 110 ms to 31 to 49 ms.

## Replay, slices and syncs

After those changes, 19 of the 20 longest runs of samples in a profile, of 18 to 102 ms, were consensus threads replaying a
learner's backlog. The twentieth was `CopyEntries`: a reply that ended a probe left the window at 4 MiB once.

With that fixed, four variants alternated three times on an idle VM, at a million versions. The first encodes a snapshot
in slices of 8 KiB, paces the writes of the backlog, and replays it on the loop, 16 entries per 250 µs.

| Variant | Snapshot: put | get | Voters: put | get |
| --- | --- | --- | --- | --- |
| All three | 1.69, 1.43, 1.17 | 1.44, 1.25, 0.95 | 1.57, 2.27, 1.73 | 1.60, 2.01, 1.82 |
| `sync_file_range` per part, not `fdatasync` per MiB | 1.48, 1.22, 1.26 | 1.26, 1.02, 1.27 | 1.56, 1.54, 1.77 | 1.68, 1.53, 2.11 |
| No slices, and unpaced writes of the backlog | 1.37, 1.29, 1.06 | 1.19, 1.29, 1.12 | 1.83, 9.78, 1.43 | 1.74, 13.5, 1.74 |
| `fdatasync` per 16 MiB, and an unpaced replay | 3.68, 3.22, 2.44 | 1.31, 1.02, 0.91 | 13.2, 3.81, 3.28 | 1.88, 1.68, 1.66 |

- Rare, large syncs are clearly worse. Small ones gained nothing distinguishable, and did harm on a disk that other jobs
  saturated: waiting for each part's writeback, two runs did not finish their snapshots, in 120 s and about 30 s. The sync per MiB stays.
- Slices show in no ratio. The get p99 itself averaged 1.65 ms in nine runs with them and 1.82 ms in three without. They stay, on that weak evidence.
- Pacing the backlog's writes stays for the one run at 10 times without it.
- Pacing the replay gained nothing. Three groups at 6 µs per entry still kept the loop busy, and entries that arrived after the
  restore were not paced. So the replay moved to the snapshot thread, and lasts until the learner has the leader's commit index.

The result then alternated with the code that had only the window fix, on a VM whose host was busy.

| While voters are added | Put | Get |
| --- | --- | --- |
| Before | 369, 29.7, 5.0 | 28.0, 6.2, 5.4 |
| After | 1.72, 2.44, 1.95 | 1.98, 2.50, 2.33 |
| After, with a million names | 193, 1.98, 1.81 | 13.7, 1.97, 1.93 |

The VM's CPUs waited for the host for 17 to 141 s per round, and most in the first, so the gain is overstated. The same runs gave 0.94, 2.05 and 1.18 (put)
during a snapshot before, and 0.68, 1.54 and 1.68 after, which shows no gain. The two kinds of replay were never compared on one machine.

## Evicting put ids

The steady state's get p99 rose from 1.02 to 1.17 to between 1.17 and 1.60 in the twelve runs above. The fill's put ids expire during that
phase, at about 230 per request, and their [smaller rows](directory-state.md#one-version-per-name) cost more cache misses per eviction.
Freed pages also go back to the kernel, and a profile had runs of 4 to 6 ms in TLB shootdowns. Pages of 64 KiB instead of 8 KiB left 1.49 in the
quietest run. A request now evicts at most 16 ids. That gave 1.21, 1.19 and 0.91, on a busy machine with a slower fill, and
then 1.12, 1.03 and 1.20 on an idle one.

## What remains

Both targets are still missed. These runs are from idle VMs of one type, but did not alternate:

| Put p99 ratio | Before the changes above | After |
| --- | --- | --- |
| During a snapshot | 1.39, 1.29, 1.43 | 1.66, 1.73, 1.56 |
| While voters are added | 2.8, 2.2, 4.4 | 17.3, 1.68, 2.39 |

So puts may have become slower during a snapshot, while gets went from 1.38, 1.10 and 1.23 to 1.29, 1.11 and 1.21.
The sliced snapshot is the first change to compare by itself. The run at 17.3 has no trace.

Every run on a separate VM has a pause, usually of 25 to 50 ms, while voters are added. On the shared machine it is 6 to 11 ms, and in the one run that
recorded its time it was the driver's own `fork` of the spare node, which stops the probe's threads. So the window now starts after
the fork; both rows above use that method, and the table of variants the old one. The pause on the separate VMs stayed (33 to 49 ms before, 32 to 42 ms after), so that guess was wrong or
incomplete. Growth of the descriptor table was another guess, which `strace` did not support. Next should be a scheduler trace of that moment on an idle VM.

Puts also wait for the one disk that five nodes share. Snapshots on a second device would show how much.

The profile had one unrelated pause. Each pass of a holder's scrub lists all of its replicas in one call, which took 11 to 23 ms for 500,000.

## Ten million versions

The estimate was 55 GB, over 2 KB per copy of a 16-byte object. But the smallest holder had only 730 bytes of heap
per copy. Half of the estimate, 28 GB, was empty arenas: a node allowed one copy per KiB of arena, and allocates its
arena at start. `--max-copies` now sets that limit directly. With the [smaller rows](directory-state.md), the run
peaked at 30 GB: by these rates about 15 GB for 20 million copies, 9 GB for five directory replicas and 4 GB of arenas.
The 730 bytes were not reduced. The two hash tables with an entry per copy were partitioned, so that neither rehashes
five million entries in one call; that gain was not measured.

## Runs of the metadata benchmark

`rostrum bench metadata --versions N` runs five nodes and four shards on one disk. Latencies are the p99 relative to an
almost empty space in the same run, where they were 2.0 to 2.3 ms (put) and 1.3 to 1.4 ms (get). The runs with a
million versions had an otherwise idle 32-core AMD EPYC VM. The run with 10 million had 16 cores of a VM whose disk
other jobs saturated, so it has no put ratios, and its slower gets hide short pauses.

| | Target | 1 million, three runs | 10 million, one run |
| --- | --- | --- | --- |
| Steady state: put | 1.25 | 1.12, 1.17, 1.06 | |
| Steady state: get | 1.25 | 1.12, 1.03, 1.20 | 1.16 |
| During a snapshot: put | 1.25, **missed** | **1.66, 1.73, 1.56** | |
| During a snapshot: get | 1.25 | **1.29**, 1.11, 1.21 | 1.18 |
| While voters are added: put | 1.25, **missed** | **17.3, 1.68, 2.39** | |
| While voters are added: get | 1.25, **missed** | **14.5, 1.71, 2.47** | **1.37** |
| Slowest call while voters are added | | 83, 17, 66 ms | 11 ms (get) |
| Time to add two voters to every shard | | 6.6, 6.6, 6.7 s | 57 s |
| Resident bytes per version of one replica, Raft log included | 300 | 227, 233, 244 | 187 |
| The same in separate runs with one version per name (`--names N`) | 300, **missed** | **319, 355, 334** | |
| Slowest `status` | 1 s | 80, 7, 21 ms | 26 ms |

The pauses while voters are added [have no known cause](metadata-latency.md#what-remains).
Memory is read just after the fill, when a replica still has nearly every put's id for deduplication, at about
50 bytes each. One run with 2.5 million names, put over 134 s, had 272 bytes per version.

`benchmarks/many_objects.py --nodes 5 --racks 5 --count 2500000` alternates between an empty space and one with that many names, both with default settings. In one run at a load average near 150,
the median and the p99 were 1.08 and 1.01 times as long for puts, and 1.10 and 1.15 for gets. [Ten million](ten-million-objects.md) have their own entry.

`shard_state_benchmark capacity` drives one shard's state machine. These are the ranges of three runs on the busy VM.

| | 2.5 million versions, `--nodes 8` | A million names with one version each |
| --- | --- | --- |
| Heap bytes per version, each with a sequence and a step of its own (one run) | 283 | **852** |
| With `--no-sequences`; `--no-steps`; both | | 340; 308; 277 |
| Encoding and applying a commit | 4.9 to 5.4 µs | 5.5 to 8.4 µs |
| Longest step of a node's failure | 0.3 to 0.6 ms | 17 to 26 ms |
| Of a new subscription | 3.5 to 5.6 ms | 1.8 to 2.4 ms |
| Of `update_stream` | 1.1 to 3.5 ms | 0.4 to 0.6 ms |
| Of `retire_after_step`, for a tenth of the versions | 5.4 to 8.2 ms | 3.7 to 10 ms |
| Of `delete_stream` | 8.3 to 12 ms | 1.7 to 9.0 ms |

`shard_state_benchmark week` runs 150 million put, acknowledge and retire cycles with 90 node failures through one
shard's state machine. In one run, the heap was 20.2 MB after 15 million cycles and 20.3 MB after 150 million.
