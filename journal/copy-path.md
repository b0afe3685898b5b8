# Copying and checksumming

[handoff-speed](handoff-speed.md) gives the machine and the method. At the baseline one producer
thread copied and then checksummed each chunk, and one consumer thread verified the whole object
after the commit. Both steps were slower than the transfer between them.

## The kernel

GB/s on 900 MiB, in 1 MiB chunks, median of six runs:

| Kernel | 1 thread | 8 | 32 |
| --- | ---: | ---: | ---: |
| CRC, ISA-L 2.30 | 11.8 | 54 | 75 |
| CRC, 256-bit carry-less multiplication | 14.9 | 65 | 81 |
| The same, prefetching 2 KiB ahead | 19.9 | 70 | 81 |
| `memcpy` alone | 9.4 | 28 | 35 |
| `memcpy`, then ISA-L, per 16 KiB | 5.4 | 26 | 36 |
| Fused: one load feeds the CRC and a non-temporal store | 15.0 | 45 | 48 |

The fused kernel checksums the register that it stores, so the checksum describes the stored bytes
even if the application modifies its array meanwhile.

**A wrong guess.** The first kernel used AVX-512, and gave 19 GB/s against 10.9 on the development
machine. On the benchmark machine its switch changed nothing, and the scheduler and NUMA got the
blame. Then a microbenchmark died there with an illegal instruction: both machines report "AMD EPYC",
but that one is a Zen 3, and had run the fallback all along. The kernel now needs only AVX2 and
VPCLMULQDQ, and has an AVX-512 variant again ([cpu-per-byte](cpu-per-byte.md)). Other processors use
the blockwise fallback.

**An extra copy is faster in the receiver.** `recv` into the arena reads each destination line before
it writes it. Receiving into a 256 KiB buffer and storing from there with the fused kernel avoids
that: 8 aligned puts went from a p99 of 150 ms (145 to 164) to 130 (121 to 143), and from 1.60 to
1.35 CPU-s/GB. The receiver first did this only for 1 MiB chunks, so from 64 MiB. With the producer's
threshold of 8 MiB, 30 MB went from 5.93 ms (5.92 to 6.33) to 5.54 (5.41 to 5.72), and from 0.97 to 0.87
CPU-s/GB. Five later rounds gave 6.44 against 5.95 ms, and the change won each of them; three noisier runs
of `rostrum bench handoff` showed no difference.

## Client threads

| Threads | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| 300 MB, ms | 34 (32 to 35) | 25 (25 to 29) | 26 (24 to 26) | 24 (24 to 25) |

The default is four, and never more than the process's cores. Announcing 4 MiB at a time instead of
each chunk took one thread from 69 ms (66 to 73) to 63 (58 to 70). With eight threads it gained no
time, and 1.20 against 1.04 CPU-s/GB is within the noise.

## Verification during arrival

A waiting subscriber asks its node for arriving copies of the names that it has received before, and
checksums their ready chunks. The comparison with the record still happens at delivery (I6).

| Case | After the commit | During arrival |
| --- | --- | --- |
| 300 MB, eight threads | 34 ms (34 to 35) | 30 (29 to 32) |
| 300 MB, one thread, before the AVX2 kernel | 95 (91 to 100) | 63 (58 to 70) |
| 300 MB, one thread, 10 Gbit/s | 258 (258 to 263) | 244 (244 to 244) |
| 30 MB | 7.0 (6.8 to 7.0) | 6.7 (6.6 to 6.7) |

Holding a pin from the first checksum until the delivery would have been simpler, but a stalled
subscriber would keep an uncommitted object in RAM indefinitely. So the client pins only while it
computes, and each location carries an allocation number. If the copy was spilled and reloaded in
between, the numbers differ and the early checksums are discarded.
