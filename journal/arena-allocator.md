# Best-fit ranges against fixed frames

## Problem

The arena's allocator had been chosen on paper. Best fit can fragment, and fixed frames cannot. But a view needs
contiguous addresses, so a scattered object costs its reader a new mapping. Both now implement `ArenaAllocator`.

- **Best fit** takes the smallest free page range, and scatters an object only if no range holds it. Objects up to
  64 KiB use the same algorithm with 32-byte units, inside slabs from the arena's high end.
- **Frames** (`ROSTRUM_FRAME_ALLOCATOR=1`) are 2 MiB, so that a scattered view can still map huge pages. The lowest free
  ones go first. Objects up to 1 MiB, and such remainders of objects under 8 MiB, take a slot in a frame of one size
  class; there are four classes per doubling.

## Allocation

`arena_benchmark` replays 300,000 versions of 200 names with Zipf-distributed rates. Each name has its own size, which
varies by 30%, and retires its versions in order. Live bytes stay at 85% of the arena, so only fragmentation makes an
allocation fail; a node would then evict a copy or use its disk. Ranges are over three seeds, on a busy Zen 5.

| Sizes; arena | Allocator | Allocate and free, ns | Bytes in scattered objects | Extents per object | Bytes that did not fit |
| --- | --- | ---: | ---: | ---: | ---: |
| 100 to 400 MB; 8 GiB | best fit | 591 to 662 | 10 to 19% | 1.1 | 0 |
| | frames | 1,021 to 1,207 | 100% | 21 to 23 | 0 |
| 100 B to 300 MB; 8 GiB | best fit | 705 to 885 | 36 to 45% | 1.0 to 1.1 | 0 |
| | frames | 272 to 508 | 97 to 100% | 6 to 16 | 0 |
| 100 B to 8 MB; 192 MiB | best fit | 611 to 770 | 32 to 41% | 1.1 to 1.2 | 0 |
| | frames | 172 to 256 | 33 to 41% | 1.2 to 1.4 | **41 to 45%** |
| 100 B to 50 kB; 64 MiB | best fit | 954 to 1,222 | | | 0 |
| | frames | 198 to 260 | | | **44 to 64%** |

At 40% (one seed), best fit scattered nothing, and frames still scattered 98% of the large workloads' bytes. Frames
reuse memory better: they touched 40 to 43% of the 8 GiB arenas, against 65 to 72%. That matters only without
[huge pages](arena-pages.md).

## Hand-off

`rostrum bench campaign --snapshot-size 100MB --size-spread 0.5 --busy-ranks 2 --period 500ms --periods 12 --ram 2GB`,
three alternating runs on 16 cores of that machine:

| | p50, ms | p99, ms | Clients' CPU-s/GB |
| --- | --- | --- | --- |
| Best fit | 27, 40, 25 | 64, 86, 57 | 0.24, 0.26, 0.24 |
| Frames | 1,030, 29, 26 | 4,890, 164, 53 | 0.26, 0.24, 0.26 |

The first run with frames fell behind and spilled 3.3 GB. Other processes shared the disk, and the cause was not isolated.

## Decision

Best fit stays. **The reason given on paper was wrong:** with huge pages, the new mapping costs nothing that these runs
can show. What decides is the small arena, where some 50 size classes each hold a partly empty frame. Frames save under
1 µs of a put that takes 1 ms, and the fragmentation that they should prevent never refused an allocation, because best
fit scatters when it has to.
