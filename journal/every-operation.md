# What timing every operation found

`python -m operations` times each operation from C++, Python and the command line, from 100 bytes to 4 GB. Figures are
from 16 cores of a shared Zen 5 virtual machine.

**The limits are estimates.** The first ones were `numpy.copyto` and TCP with `send` from array to array, and a put beat
them by up to half. They are now the bare checksum kernels, and `sendfile` between two cached blocks. A large put still
beats that transfer by a third, for a reason that was not found.

## Transposed arrays

A transposed matrix took 1.8 times as long to put as a contiguous one, and a Fortran-order cube 2.9 times. Copying went
element by element, and each batch was checksummed twice.

Storing such arrays column-major would cost nothing, and the format allows it. But then a `.T` in a Python producer would
change the layout that a C consumer receives, so the put still transposes. It gathers 128 rows of 256 bytes with
prefetching, and transposes them in 16-byte vectors. Milliseconds for about 300 MB on one thread, best of three:

| Array | Before | After |
| --- | ---: | ---: |
| 8660 x 8660, 4 bytes | 169 | 51 |
| 8192 x 8192, 4 bytes | 224 | 73 |
| 17320 x 17320, 1 byte | 425 | 60 |
| Cube, 4 bytes | 312 | 83 |
| Cube, 8 bytes | 128 | 61 |
| 12,500,000 x 3 in Fortran order, 8 bytes | 323 | 47 |

Tiles of 64 or 512 rows and longer prefetch distances were within the noise. The cube stays slowest: a batch is at most a
sixteenth of the object, so that the transfer overlaps it, and then it reads only about 100 bytes of each source row.

## A get with a copy

It took 19 ms for 300 MB against 8 ms with `out`, and 630 ms against 81 ms for 4 GB. The difference is the kernel
providing and zeroing new pages. The process now keeps the last buffer that the application released, and marks it with
`MADV_FREE`, so that the kernel can take it back. One buffer suffices for a loop of gets. Its first limit of 1 GiB left
4 GB as the worst gap in the table, so the limit is a sixteenth of the RAM. The price is that the buffer counts as
resident; `ROSTRUM_SPARE_BUFFER_BYTES=0` avoids that. The first get of a size still pays for new pages.

## `rostrum get` to a file

Writing 302 MB to the page cache of ext4, median and range of five runs in ms:

| `write` | After `fallocate` | 4 threads | Both | `fallocate`, `mmap` and 4 threads |
| --- | --- | --- | --- | --- |
| 228 (107 to 954) | **87 (64 to 100)** | 115 (106 to 125) | 90 (84 to 230) | 234 (228 to 254) |

Threads were expected to help, but add nothing to the preallocation, which is all that the command now does. The first
column ran first and includes the cost of memory that the virtual machine had not used before, so the true gain is nearer
to a quarter.

## The command line's floor

Every call defined the options of all commands, benchmarks included. Stopping at the selected one took `rostrum stat
--help` from 8.9 ms to 7.0 and 7.5 ms, where `true` takes 2.6 ms. The rest is a flat profile of `exec`, page faults and the
loading of nine shared libraries. Static linking would remove a part, and was not tried. A script that makes many calls
should use a client library.

## Disk durability at 4 GB

Such a put once failed after 60 s. A replica that was syncing received no bytes, so after 0.8 s the coordinator hedged it.
Once the hedge had all its bytes too, the coordinator cancelled the older target as redundant, and the cycle repeated. Now
a complete copy is never cancelled as redundant, and its sync gets time in proportion to its size. On this machine, large
puts run at the disk's rate.

## Gaps that remain

On the idle Zen 3 of [the table of all operations](operation-times.md):

- From 300 MB, a transposed matrix still takes 1.5 to 2.5 times a plain put, and the cube 2.2 to 2.7 times. Their stores
  go through the cache, and the checksum is a second pass. Storing tiles with the fused kernel would need a running
  checksum for each plane.
- A put with disk durability takes 1.3 to 2.5 times the bare synced writes. It was not profiled there.
- A 100-byte put takes 4 to 5 ms beside puts of 300 MB or 4 GB, instead of 1 ms. It does not queue behind them, or it would
  take 100 ms; the cause of the rest is not known.

## The operations of 0.4

Four nodes at a load average of 110 to 190, the best of three calls, so only factors of two mean anything. The objects are 3,000 dicts of a 13 x 17 array and a number, and a step of 343 blocks of 29³ doubles.

| | Python | C | Fortran | CLI |
| --- | --- | --- | --- | --- |
| `get_many`, µs per key | 9.6 | 10.7 | 11.4 | |
| `list_versions` (the CLI: `ls`), µs per version | 5.6 | 4.6 | 5.2 | 4.5; 14 with `--json` |
| `get_step`, ms | 9.4 | 9.6 | 11.1 | |
| Reading its 67 MB (the CLI: one array of that size), ms | 38 | 37 | 39 | 27 |

No language has a gap of its own. In Python, `get_many` of 37 B, 23 kB, 70 kB, 151 kB, 900 kB and 7 MB took 5, 16, 27, 50, 141 and 737 µs per key, where a loop of `get` took 200 to 1,700.
`retire_all` took 4 to 14 µs per small version, `ack_many` 7 to 9, and a `read_many` of single elements 21 to 40.

- **The worst gap was structured dtypes**, at two to three times the CPU time of other small objects. Parsing one took 9 to 15 µs for each object, because its field names are mutable and so cannot be shared.
  It is now parsed once and copied, in 0.4 to 0.8 µs.
- **A wrong guess:** `put_async` took 130 µs at 23 kB and 450 µs at 70 kB, which looked like the cost of the reservation above 64 KiB. Alternating 60 and 70 kB gave 410 to 460 against 420 to 590.
- Every second element along three axes takes 24 to 29 ms for an eighth of the bytes. The holders still verify every chunk.

## Counts and sizes that nobody had tuned to

Four nodes at load averages from 90 to 180, from Python, one run each. Each call was timed with the CPU time of the client and of all nodes, at 0 B, 100 B, 17 KiB, 65 KiB, 300 KiB, 3 MB and 40 MB, through shared memory and over TCP;
with 5,000 and 100,000 versions of one name and of as many names; with 3,000 declared and 30,000 undeclared streams; and with steps of 8 to 13,824 blocks.

| Gap | Cause | Before | After |
| --- | --- | ---: | ---: |
| `put_async` of 65 KiB, 300 KiB and 1 MB to one name, ms each | Each commit waited for the reply to the previous one | 3.0, 2.0, 2.7 | 0.6, 0.8, 0.9 |
| The same over TCP, to many names | An upload had no copy to resend, so the call waited for its commit. It now copies up to 1 MiB. | 3.6, 3.8, 5.3 | 0.9, 1.0, 2.9 |
| A loop of `get_many` of 32 objects of 3 MB, ms per object (`get`: 0.5 to 0.7) | The process kept one released region, so the others needed new pages. It keeps a whole batch once it has missed one. | 1.38 | 0.43, 0.49 |
| `step.read_many` of single elements in 2,744 and 13,824 blocks, µs each | Each read tested every block. A bounding volume hierarchy now finds them, and also the overlaps. | 262, 1,471 | 32, 19 |
| `subscribe_steps` with a backlog of 2,000 steps of one name, the nodes' ms of CPU time per step | A shard without versions of a page returned up to 1,024 complete steps for each poll | 3.3 | 1.7 |

**The first pipelining of large commits failed a test.** It treated them like inline ones, whose client repeats a put that the shard refuses as out of order. In a full shard, the next `put_async` then blocked behind that retry, before
the rollback that would have freed the shard. Now the node keeps the copies, waits for the earlier puts as it always did, and repeats only the commit. Puts with a quota or a lineage stay serial.

What grew with the count, or stays slow, and was left:

- `create_stream` takes the nodes 11 ms of CPU time with 200 declared streams, and 28 ms with 3,000.
- An asynchronous put of 65 KiB takes the nodes 1.3 ms of CPU time, against 0.25 to 0.5 ms at 17 KiB, which is inline.
- A subscriber over TCP downloads one object at a time: 0.7 ms at 65 KiB, where `get_many` takes 0.15.
- The first event of a subscription takes 0.4 s behind 100,000 retired names, and a listing of them 0.1 to 0.2 s.

Everything else cost the same per version at both counts, within a factor of about two.
