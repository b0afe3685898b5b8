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
the indexes, which takes 175 to 240 ms, so restores later [left the loop](metadata-latency.md).

That move also replaced the shared pages. A restored page belongs to the restoring thread's allocator arena, and
copy-on-write would have moved the table into the loop's arena page by page, leaving holes behind. That was reasoned,
not measured. Now the table keeps its pages, and a write hands the old row to a snapshot that has not read it yet.
Beginning a snapshot of 2.5 million versions went from 1.06 ms to 0.01 ms.

## Memory

A version's row is 168 bytes with two replicas inline. A published version without a row is retired, so
there are no retired ranges to store. With indexes the heap grows by 241 bytes per version at 2.5 million,
and by 282 at 250,000, where the fixed deduplication window shows. A million names with one version each
cost 605 bytes per version: the target holds for versions, not for names.

A live replica adds the Raft log and 60 bytes per put of the last 20 s, and had 332 and 336 bytes at a million
versions. So the rows were redesigned. The savings per change are computed from the layouts; the totals are measured.

| Change | Bytes saved |
| --- | --- |
| The object index stores only row ids, and reads the keys from the rows | About 35 per version |
| Attributes behind a pointer, which costs a version that has some 24 more | 24 per version |
| `InlineVector` for the replicas, with a header of 8 bytes and not 24 | 16 per version |
| `InlineVector` for a name's two indexes and two histories, so that one version allocates nothing | About 175 per name |
| Acknowledgements and the deletion state behind a pointer | 80 per name |
| A two-level B-tree of ids for `std::set`, and an id-only hash index | About 65 per name |

| Measured | Before | After |
| --- | --- | --- |
| Heap per version, 2.5 million versions | 241 | 163 |
| Heap per version, a million names (the 605 above had grown) | 702 | 290 |
| Time of 2.5 million commits, and the longest | 10.6 s, 6.2 ms | 10.1 s, 2.2 ms |
| Longest commit with a million names, a rehash before | 27 ms | 1.2 ms |
| Resident per version in a live replica, a million versions | 336 | 259, 272 |

Linking jemalloc then raised the last figure to 325: a page of 128 rows and their bitmap had 16,400 bytes, just above a
size class. Pages of at most 8,192 bytes gave 270 to 287. With one version per name a live replica still had 474.

## One version per name

By the layouts, those 474 bytes were about 156 for the version, 134 for the name, 110 for the put's id, and 74 for the Raft log and the allocator.

| Change | Bytes saved, computed |
| --- | --- |
| A name's two indexes are one slot of 4 bytes until it has two live versions | 28 per name |
| Each history is one word: a number, or a tagged pointer | 16 per name |
| `boost::container::string`, which also keeps 22 characters inline | 8 per name |
| Put ids in a queue of 40-byte rows, with one hash of name and client, and an id-only index | About 60 per recent put |

The heap went from 291 to 236 bytes per version, and a live replica from 474 to 319, 355 and 334. With 2.5 million names, of which most ids had
expired, it had 272. With 6,000 names it went from 280, 272 and 278 to 227, 237 and 234 in alternating runs.

Three further savings were not built. Horizons in hashed buckets save 12 bytes, but would let one name's puts expire another's retries. Replicas of
16 bytes save 16, but limit incarnations and generations. Compacting the log twice as often saves about 25, but doubles the time spent in snapshots.

## Growth since then

`shard_state_benchmark` had been crashing at its first commit, because its map had no shard. Repaired, it gave 852 bytes for a million names with one version each, where the manual still had 236.
The 852 is right. The benchmark gives each put a sequence and a step of its own, and rollbacks have since added state for both.

| A million names, one version each | Heap bytes per version |
| --- | --- |
| Neither | 277 |
| A sequence, which the version stores for its rollback | 308 |
| A step of its own, which takes a node of the `StepIndex` | 340 |
| Both: the name also gets `NameDetails`, `SequenceSteps` and one run | 852 |

A name pays those 480 bytes once, so they matter only for unique names that have both, and until they are reclaimed. The shard then counts 664 bytes against its budget.
The one run of such a name follows from its two histories, and could be left out until its second put or a rollback. That is not built: a name without `SequenceSteps` means
a name of release 0.2 to the rollback rules, and the rules for telling them apart would have to cover recoveries, archives and the replay of older entries.

## Wrong guess: stream changes are rare, so they may be slow

The first version applied a stream change in one entry.

| 2.5 million versions | One entry | Longest entry with 512 versions per entry |
| --- | --- | --- |
| `update_stream` | 3.7 s | 1.1 to 6.3 ms |
| `delete_stream` | 6.1 s | 2.3 to 2.7 ms |

Every replica would have paused at once, for longer than `failure_timeout`. Spreading the work needed status
counters that do not depend on the stream's options (acknowledged versions per group, instead of
unacknowledged ones), and names that can be hidden before their versions are gone.

A node failure at first stayed one entry, so that `status` was exact as soon as the map applied. With 1,000 nodes it
took 2 to 5 ms. With 8 nodes, and so 625,000 replicas of the shard on the failed one, it took 350 ms.
Prefetching rows gained nothing (417 and 383 ms). Visiting them in table order gave 254 ms.

## A node failure in steps

254 ms is most of an election timeout, and stops every shard on the loop. A sweep in the log needs an order that all
replicas share, which row ids are not.

| Option | Verdict |
| --- | --- |
| Sweep by name and version, as for a stream | Not built: it visits all 2.5 million versions to find a node's few thousand, and delays repair by seconds |
| The leader lists the objects in entries | Not built: thousands of commits, during which `status` is wrong or late |
| Health is computed where a decision needs it, and the counters are a cache that each replica refreshes | Chosen |

A failure only lowers health, so it needs no change of replicated state. The exception is a drain: a version that is
protected without the draining node must drop that replica, and the leader lists those few in a tick. `status` waits
for the refresh. For 625,000 replicas the pause went from 223 ms to 179 ms with the new indexes, and to 0.34 ms in steps,
which take 168 ms in total.

Reading the old code for this showed a divergence. During a stream's sweep the recorded health was stale, except on a
replica that had just restored a snapshot, and a pin's result depended on it.

A subscription's registration had the same shape: 302 ms for a million names. It now adds 1,024 names per batch, and
the longest batch took 1.6 ms, or 14 ms on an overloaded machine. Decoding the positions in a registration remains
proportional to the names.

## Deleting a million names

Hiding a deleted stream's names took 0.5 to 0.8 s for a million, in one entry.

| Option | Verdict |
| --- | --- |
| Refuse the stream's requests until a sweep has hidden every name | Not built: the stream is unavailable for seconds |
| An epoch in each row, and a filter in every lookup and listing | Not built: 8 bytes per name, and a listing skips a million rows in one call |
| Move the stream's leaves out of the sorted index, and filter only the hash index | Chosen: the longest entry went from 536 ms to 4.2 ms |

Only a name that is added during an unfinished deletion stores an epoch. The deduplication horizon of the deleted names used to be their maximum, and is
now that of the whole shard. The shared horizon reached that value anyway once the older puts were evicted.

Of the other commands, `close_stream` visits nothing, and `update_stream` and a node's death already ran in steps. Two did not:

- `retire_after_step` is now paged by the node. A sweep in the state would need a bounded table of unfinished calls. A loop on the leader would start again
  with every retry of the request. The call was never atomic across shards, and each page spares what committed after the call.
- The `min_age` checks that a sweep postpones all ran in the entry after it. Limiting them showed a divergence: a replica that was restored
  during the sweep scheduled no check for a version that was already due, and kept it. The time of the last check is now replicated state.

[The manual](../docs/directory.md#retention-and-time) lists the three calls that are still unbounded. With a million names, the benchmark's node
failure has one step of 15 to 29 ms, before and after these changes. It is not traced; without glibc's fast bins it took 7 ms in one run.

## Ordered maps on the commit path

A profile of small puts showed the `std::map` of recent puts and the `std::set` of names at 4.0% and 4.4%
of the machine. A client's timestamps increase, so a hash table of each (name, client)'s newest put, with a
chain to older ones, answers both the duplicate check and the call order check with one probe. Names got a
hash index beside the sorted one. Together they took 400,000 commits, with their encoding, from 2.08, 2.04 and 1.67 s
to 1.37, 1.06 and 1.08 s in alternating runs. They were not measured separately.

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
