# Send method, streams, chunks, burst order and pages

[handoff-speed](handoff-speed.md) gives the machine and the method. Apart from the burst order, these
runs preceded the AVX2 checksum kernel.

## Send method

| Method | 300 MB, ms | CPU-s/GB | 8 saturated pairs, GB/s |
| --- | --- | --- | --- |
| `send` | 37 (36 to 38) | 1.63 | 10.4 (10.4 to 10.4) |
| `sendfile` (default) | 35 (34 to 38) | 1.42 | 14.2 (13.9 to 14.5) |
| `MSG_ZEROCOPY` | 36 (36 to 39) | 1.62 | not measured |

`sendfile` was expected to shorten a single hand-off, and barely does: with idle cores, the sender's
copy overlaps the receiver's. It pays when memory bandwidth is the limit. Linux copies
`MSG_ZEROCOPY` data on a loopback route.

With either, the kernel references arena pages after the call returns. A read therefore pins its
object until the reader's `kEndReads`, and closing the socket discards unsent data (I7). A reader on
the same kernel that was disconnected after a long stall can still find reused pages in its receive
queue. They fail the chunk's checksum, and it fetches again.

## Streams and chunks

| Streams | 1 | 2 | 4 | 8 (default) | 16 |
| --- | --- | --- | --- | --- | --- |
| 300 MB, ms | 112 (104 to 116) | 67 (66 to 67) | 44 (41 to 46) | 35 (34 to 38) | 31 (30 to 31) |

Sixteen streams would give one transfer every thread of a node, and double the sockets.

| Chunk | 64 KiB | 256 KiB | 1 MiB (default) |
| --- | --- | --- | --- |
| 300 MB, ms | 80 (75 to 81) | 40 (39 to 42) | 35 (34 to 38) |

A 30 MB object has 256 KiB chunks. With 1 MiB (`ROSTRUM_CHUNK_COUNT=16`) and the final kernel it took
5.5 ms (5.4 to 5.8) instead of 6.2 (6.1 to 6.2). The default stays, because a relay's delay grows with
the chunk size: 64 readers of 30 MB took 1.43 T with 256 KiB, 1.61 T with 512 KiB and 1.78 T with 1 MiB (one
run each).

## A burst: one object after another, or all at once

Eight aligned 60 MB puts on one node, p50 / p99 in ms:

| Link | Shared (default) | Serial |
| --- | --- | --- |
| 10 Gbit/s | 388 (386 to 389) / 391 | 344 (337 to 357) / 435 |
| Unlimited | 33 (33 to 35) / 34 | 87 (84 to 89) / 171 |

A perfect order would have brought the p50 on the limited link to about 220 ms. A waiting stream must
still send a chunk every 200 ms, or its put is hedged, and with eight streams per object that leaks
much of the link. The serial order also idles the link whenever one object cannot fill it. The worst
hand-off matters most, so sharing wins.

## Pages

With `--no-huge-pages`, a warm 300 MB hand-off took 32.6 ms (32.5 to 33.0) against 29.5 (29.3 to
31.5). [arena-pages](arena-pages.md) has the larger effect on first use.

## Between separate machines

Thirteen pairs of small virtual machines, on a network of 0.1 to 0.2 GB/s, ran bursts of two 70 MB
objects. Ratios to the default on the same pair, as medians:

| Variant | Hand-off p50 (range) | CPU per GB |
| --- | --- | --- |
| `send` | 0.99 (0.46 to 1.76) | 1.01 |
| `MSG_ZEROCOPY` | 1.01 (0.54 to 1.92) | 0.91 |
| Four transfer threads instead of one | 0.90 (0.46 to 1.25) | 0.95 |
| 256 KiB chunks | 0.97 (0.44 to 1.44) | 1.08 |
| Serial order | 1.22 (0.57 to 1.88) | 1.12 |
| Base pages | 1.20 (0.59 to 2.05) | 1.11 |

That network's noise hides every difference in time, so it neither confirms nor contradicts the
defaults. `MSG_ZEROCOPY` saved 9% of the CPU time there, and deserves a test on a fast network.
