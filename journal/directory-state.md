# The directory's state: compact rows, copy-on-write snapshots, bounded log entries

## Problem

A shard must hold 2.5 million live versions at no more than 300 bytes each, apply 50,000 commits a second,
and take snapshots without stalling. It shares one thread with Raft, so a pause above 400 ms causes an
election. All figures are from `shard_state_benchmark` on a shared 32-core EPYC VM that was compiling at
the same time, one run each unless stated. Sizes are exact; times are good to perhaps 30%.

## Snapshots

| Option | Verdict |
| --- | --- |
| Serialize in one call | Not built: the snapshot is 213 MB, about a second of encoding |
| `fork` | Not built: the process has threads and maps a large arena, and the simulator cannot fork |
| Persistent trees | Not built: several allocations per commit, at all times |
| Tables of copy-on-write pages, with indexes rebuilt on restore | Chosen: 1 ms to begin, then at most 0.3 ms per part (0.9 ms in the worst of five runs) |

The price is that row ids differ between replicas, so no decision may depend on them. That rule shaped the
deduplication horizon of deleted names and the order of sweeps. `ShardSnapshotTest` compares a replica that
restored a snapshot, taken while commands applied, with one that did not. The last part of a restore sorts
the indexes, which takes 175 to 240 ms on the new voter and is the longest pause that remains there.

## Memory

A version's row is 168 bytes with two replicas inline. A published version without a row is retired, so
there are no retired ranges to store. With indexes the heap grows by 241 bytes per version at 2.5 million,
and by 282 at 250,000, where the fixed deduplication window shows. A million names with one version each
cost 605 bytes per version: the target holds for versions, not for names.

## Wrong guess: stream changes are rare, so they may be slow

The first version applied a stream change in one entry.

| 2.5 million versions | One entry | Longest entry with 512 versions per entry |
| --- | --- | --- |
| `update_stream` | 3.7 s | 1.1 to 6.3 ms |
| `delete_stream` | 6.1 s | 2.3 to 2.7 ms |

Every replica would have paused at once, for longer than `failure_timeout`. Spreading the work needed status
counters that do not depend on the stream's options (acknowledged versions per group, instead of
unacknowledged ones), and names that can be hidden before their versions are gone.

A node failure is still one entry, so that `status` is exact as soon as the map applies. With 1,000 nodes it
takes 2 to 5 ms. With 8 nodes, and so 625,000 replicas of the shard on the failed one, it took 350 ms.
Prefetching rows gained nothing (417 and 383 ms). Visiting them in table order gave 254 ms and was kept.

## Ordered maps on the commit path

A profile of small puts showed the `std::map` of recent puts and the `std::set` of names at 4.0% and 4.4%
of the machine. A client's timestamps increase, so a hash table of each (name, client)'s newest put, with a
chain to older ones, answers both the duplicate check and the call order check with one probe. Names got a
hash index beside the sorted one. Together they took 400,000 commits, with their encoding, from 2.08, 2.04 and 1.67 s
to 1.37, 1.06 and 1.08 s in alternating runs. They were not measured separately.

## Latency during snapshots and voter changes

Short parts were not enough. On a live cluster, `bench metadata` showed a put p99 of 2 to 5 times that of an empty
space during a snapshot, and 18 to 154 times while a voter was added. Reading the code gave three suspects, and all
three were changed: parts were written and sent without a pause; compaction freed a million log entries in one
call; and a new voter that already led one shard replayed the other shards' logs 1,024 entries at a time. They are
still guesses. The one run with them was on a busy machine, where even the empty space had a put p99 of 236 ms. While
a voter was added, its put p99 was 124 ms, and its get p99 was 37 ms, or 6.2 times that of the empty space.
A timeline of the slow calls should come next, because the
transfer of leadership to the new voter may be the larger part.

The one attempt at ten million versions stopped at four million with backpressure: four holders with small arenas
may each have only two million copies. The benchmark now sizes its arenas for that, and has not been run again.

## Time

`min_age` first looked like a job for the leader's wall clock. One leader with a clock a day ahead would
then retire everything. Log time instead adds up monotonic intervals, so it can only be late.

## Three ways to lose data that review and tests found

- A frozen node could send its copy of `retire_after_step` after the client had failed over and the next run
  had begun. Deduplicating by call id would not cover a call that timed out and was repeated. The client
  now reads each shard's log time first, and only versions committed before it retire. `ack` and `retire`
  carry an epoch for the same race across `delete_stream`, and read it only after a refusal.
- Acknowledging a `lost` event counted as consumption, so the record retired and the returning holder was
  told to delete the only copy. The first cluster test of that sentence of the interface failed.
- A commit could list a replica on a draining node after that node had been found empty.
