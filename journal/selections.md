# Selections: the holder verifies and gathers

A range used to fetch the chunks that it touches, because only whole chunks have the producer's checksums: 256 KiB for 4 KiB, and the
whole object for a plane across the last axis. Now the holder verifies those chunks, gathers the selected bytes off the event loop, and
checksums the result for the reader. Corruption in the holder's memory between its two checksums is the only case that is no longer detected.

| Read of a 262 MB array | Bytes sent |
|---|---|
| A plane across either axis, 819,200 bytes | 819,712 |
| A box of 32^3, 262,144 bytes | 262,656 |
| A range of 4,096 bytes | 4,096 (before: 262,144) |

These are the nodes' payload counters, without frame or TCP headers. The extra 512 bytes are the object's header.

## Large selections

`array=` of the whole array took 21 to 54 ms before. benchmarks/batched_reads.py, on a loaded machine:

| Design | Time |
|---|---|
| The gathered bytes travel in replies, on a session with each holder | 175 to 360 ms |
| The holder gathers into its arena, and the bulk plane moves that buffer | 62 to 75 ms |
| The same, but whole chunks are downloaded as they are, with the producer's checksums | 12 to 28 ms |

The first design copied each byte several times, and needed a connection from every client to every holder. It was removed.
