# Reading small objects in batches

A `get` of 4 KiB costs a session round trip, a lookup with a read barrier and often a fetch: 2,600 to 4,500 a second in one Python
process. Training wants 100,000. `get_many` sends one request to each shard and each holder, and pays each of those costs once.

## What each step gained

benchmarks/batched_reads.py: 4 nodes on one machine, shuffled 4 KiB arrays, one Python process. Other work kept the load average between
35 and 200, and each row is one run, so small differences mean nothing.

| Change | Thousand reads a second |
|---|---|
| Batched lookups and fetches, payloads in the session's replies | 23 to 31 |
| Arena offsets under one pin; `Object` instances filled slot by slot in C++ | 52 to 65 |
| One allocation per object; statistics recorded once per batch | 64 to 89 |
| Flat hash maps | 68 to 89 |
| `pread` from the arena instead of its mapping | 58 to 87 |
| Python objects are built while the node works on the next part | 75 to 122 |

`pread` is slower than the mapping, and was chosen because shuffled reads would otherwise map the whole arena into
[the client's resident set](client-resident-set.md).

Three later runs, at a load average near 70, with 2,048 keys per call: 49,000 to 58,000 a second in the first epoch, and 56,000 to 81,000
in later ones. The target is therefore met only in the best runs. With 64 keys per call the rate is 36,000 to 40,000.

## What remains

CPU time for each key of a later epoch, at a load average of 180: 3 µs on the calling thread, half of it the caller's own loop; 3 µs on the client's helpers; 3 µs on the
reader's node; and 2.5 µs on the three others. Perfect overlap would allow 300,000 reads a second, but the wall time is 10 µs, the sum of the first three. A trace shows why: the four batches
of a call advance in step, so the first reply arrives only after about half of the call, and the caller's loop overlaps nothing. In the first epoch the reader's node needs 6.6 µs.

| Tried, alternating, medians of 7 at a load average of 170 and of 400 | Thousand reads a second |
|---|---|
| Four batches of 512 keys | 69, 64 |
| Batches of 256, four at a time | 77, 72 |
| Batches of 128, four at a time | 68, 68 |
| Batches of 512, two at a time | 66 |
| Without Python's garbage collector | 70, 70 |

Smaller batches gain a tenth on four nodes, but double the requests to each shard, of which a large space has many, so they were not kept. What should help is to request
the next call's keys while the caller processes this one's, as the workers of a `DataLoader` do.

## Later epochs

The reader's node caches what it fetches, including objects that are stored inline in their records, so a later epoch that fits in RAM
sends no payload. It still looks every key up, because a cached copy must not outlive a retirement or a rollback.

That held only for epochs of under 10 s, after which an unused cache copy expires. The benchmark's epochs took half a second, so it never showed.

| Option (by reasoning; the last was built) | Verdict |
|---|---|
| A longer lifetime | The RAM of retired versions would stay in use for that long, because no message reaches the holder of a cache copy |
| Renew while the stream is being read | Loses the cache in each validation or checkpoint of over 10 s |
| Look up every cached version before each renewal | About 5 µs per version, so a million would take a whole core |
| **Look up one version in 2,048, and the others if that one is gone** | The copies of a retired dataset expire within 10 s, as before. A few retired versions among live ones stay longer, as evictable cache. |

`CacheRenewer` stops 5 minutes after the node's last batch, and when less than a quarter of the arena is free, because a large put would have to evict most of the small copies to get its ranges.

## Batches that no longer advance in step

The node built the four replies of a call in one iteration of its loop, and wrote them together at its end. The following ran on an idle 32-core Zen 3, with one space for each variant and
seven epochs of 30,000 keys in turns. Figures are thousand reads a second with 2,048 keys per call.

| Cumulative change | First epoch (one run) | Later epochs: median (range) | With 256 keys |
|---|---|---|---|
| Before | 68 | 98 (92 to 109) | 67 |
| The [changes to the hand-off](handoff-speed.md#regaining-the-speed-of-03), of which only the table of dtypes concerns reads | 72 | 104 (93 to 112) | 66 |
| A reply of 16 KiB is written at once; a result is freed as Python takes it, and reuses its key's string | 82 | 110 (104 to 116) | 69 |
| Batches of 256 (not kept, as above) | 79 | 114 (106 to 117) | 69 |
| Batches of 128 (not kept) | 80 | 98 (92 to 107) | 71 |

The second row is within the noise. At a load average of 300, the two halves of the third row took 60 to 66, and 66 to 69. The first epoch remains bound by the reader's node,
whose one data thread needs 7 µs to fetch and cache a key.

A holder now gathers up to 256 KiB on its data loop, which saves two thread switches. Three alternating runs on the idle Zen 3, of commits that also differ in other ways, show no gain beyond the noise:

| Thousand reads a second | 2,048 keys, first epoch | 2,048 | 256 | 64 |
|---|---|---|---|---|
| 5d4f747b | 72, 66, 60 | 117, 98, 103 | 73, 54, 61 | 42, 40, 42 |
| 1608618b | 79, 67, 72 | 114, 99, 106 | 76, 64, 52 | 53, 49, 39 |
