# The arena's pages and allocator

## Problem

The roofline program copied 302 MB into a warm shared mapping in 19 ms, but took 162 ms when the
pages were resident and only the mapping was new. Every client process pays that for every page that
it touches first, so a large arena makes a client slow for a long time.

## Pages

The test machine has `shmem_enabled=never`, and a node has no root to change it or to reserve
hugetlb pages. `MADV_COLLAPSE` ignores that setting. For 512 MiB, three alternating runs each:

| Arena | Setup, ms | A new mapping's first copy, ms | Second copy, ms |
| --- | --- | --- | --- |
| 4 KiB pages | 514, 408, 366 | 275, 230, 218 | 60, 38, 42 |
| Fault in everything, then collapse | 2,647, 1,763, 866 | 52, 50, 56 | 51, 43, 51 |
| **One page per 2 MiB, then collapse** | **70, 49, 61** | **61, 44, 58** | 55, 39, 55 |

The obvious order is the slowest to set up, because the kernel copies each small page into the huge
one. With a single page in each range it only zeroes the rest. That starts 7 times faster than small
pages, and removes the first-touch cost. `--no-huge-pages` keeps the first row, which is also what a
kernel before 6.1 gives.

## Allocator

[arena-allocator](arena-allocator.md) compares best fit with fixed frames and size classes.
With a million 1 KiB copies, the whole store takes 1.1 to 1.7 us to create one, 0.5 to
0.6 us to remove it, and 480 to 550 bytes of heap.
