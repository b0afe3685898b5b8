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

## Later epochs

The reader's node caches what it fetches, including objects that are stored inline in their records, so a later epoch that fits in RAM
sends no payload. It still looks every key up, because a cached copy must not outlive a retirement or a rollback.
