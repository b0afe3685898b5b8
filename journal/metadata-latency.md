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

## What remains

Both targets are still missed.

During a snapshot of ten million versions the median rises by a sixth and the slowest of 26,000 calls takes 7.6 ms, so no
long pause is left. The p99 is 0.3 ms (get) and 0.8 ms (put) above the steady state. That fits one part's encoding on the
loop, up to 0.4 ms, and one sync of the snapshot on the disk that all five nodes share. Smaller parts should come next.

While voters are added, the replay of the log binds. I had assumed that the learner's window would pace it, but the
backlog arrives during the restore, and is then applied as fast as the loop allows, on a node that leads another shard.
In a profile of the final code, on a busy machine, 19 of the 20 longest runs of samples, of 18 to 102 ms, were two
consensus threads applying entries. Next should be a pause between those batches, or a replay on the snapshot thread.
The twentieth was 22 ms in `CopyEntries`, which the window should have prevented. By the code, a reply
that ends a probe without advancing the match index leaves the window at its full 4 MiB once.
It may be the pause of 30 to 50 ms that every run on the
idle VM had, at both sizes.

## Ten million versions

The estimate was 55 GB, over 2 KB per copy of a 16-byte object. But the smallest holder had only 730 bytes of heap
per copy. Half of the estimate, 28 GB, was empty arenas: a node allowed one copy per KiB of arena, and allocates its
arena at start. `--max-copies` now sets that limit directly. With the [smaller rows](directory-state.md), the run
peaked at 30 GB: by these rates about 15 GB for 20 million copies, 9 GB for five directory replicas and 4 GB of arenas.
The 730 bytes were not reduced. The two hash tables with an entry per copy were partitioned, so that neither rehashes
five million entries in one call; that gain was not measured.
