# Compaction against a partition for small objects

## Problem

The survivors of many small objects keep their slabs, and a large object needs free runs of a whole chunk. In an almost empty arena, each
large put then went straight to disk.

## Options

- **Compaction.** A background pass gives each unpinned object of up to 1 MiB a new buffer, as high in the arena as it fits. The old buffer lasts as long
  as its pins, so views need nothing new. The objects are visited in any order, and one descending cursor for each power of two finds the gaps, so nothing is sorted.
  A pass starts when the fragmented bytes have grown by half of the small objects' bytes, which bounds the copying to twice what was freed.
- **A partition** (`ROSTRUM_PARTITIONED_ARENA=1`). Small objects get a quarter of the arena, and nothing moves.

## Measurements

`benchmarks/aged_arena.py`: three nodes, small objects fill 90% of each arena, 97% of them are deleted, and 300 MB is handed off. Alternating runs on 32 cores
with a load average of 70 to 280, so a fresh hand-off varied from 27 to 74 ms between runs.

| 680 MB arenas, objects up to 12 kB | Aged / fresh, medians | Written during the aged hand-offs |
| --- | --- | --- |
| Release 0.3 | 18.3, 17.8, 16.8 | 600 MB for each |
| Compaction | 0.82, 1.18, 1.08, 1.54, 1.40, 0.99 | 1 to 26 MB in all, and 304 MB in the first run |

| 600 MB arenas, objects up to 16 kB | Aged / fresh | Time for the small puts |
| --- | --- | --- |
| Release 0.3 | 25.9, 32.5, 30.7 | 5.9, 4.4, 12.4 s |
| Compaction | 2.2, 1.5, 1.9 | 7.7, 20.5, 9.3 s |
| Partition | 1.4 | 34.5 s |

With 800 MB arenas and objects up to 60 kB, the small puts took 2.0, 2.1 and 6.5 s in that order. With 680 MB, the partition's run did not end within 100 s.
Small objects beyond the quarter get a file each, because the arena as a whole is below the watermark for spill.

Compaction is the default. The noise is too large to show whether it is within 1.1 times a fresh arena; the unit test shows that the large object gets one extent.

## Wrong guesses

- With objects up to 60 kB in 800 MB, 0.3 was only 1.3 times slower. The survivors were a chunk apart, and half had spilled and could be evicted.
- With 600 MB, the survivors take one 300 MB object over the half of the arena at which spill starts. That probably explains the factor of two there.
- The first version paused after every pass. A pass that starts in the middle of a deletion needs a second one, and in the first run above one put went to disk.
  Now only a pass that gains little is followed by a pause.
