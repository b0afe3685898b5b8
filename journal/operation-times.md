# The time of each operation

On an otherwise idle virtual machine with 32 AMD EPYC cores (Zen 3), over loopback TCP. [Another entry](every-operation.md) has what these runs found.

`rostrum bench put-rate --duration 3s` (16 C++ clients, 8 nodes, 1 KiB) acknowledged 91,900, 101,000
and 97,800 puts a second, 7.2 to 8.3 times the rate of synced files on the same
disk. The aim of 200,000 is **missed**: each node's one data thread and one consensus thread
[bound the rate](small-put-rate.md). On 16 cores of a shared, overloaded 32-core AMD EPYC virtual machine, three runs gave
49,300 to 52,200, and `--clients 1 --names 1` gave 21,700 to 24,000 ordered versions of one name a second.

With `put_rate_benchmark` on three nodes, 300 clients put 43,500 to 46,300 versions of one name a second, which is **0.79** of the rate of 9 clients (target: 0.8).

`benchmarks/batched_reads.py` reads shuffled 4 KiB arrays from one Python process. Three runs, in thousand reads a second (target: 100):

| Keys per `get_many` | 2,048, first epoch | 4,096 | 2,048 | 1,024 | 256 | 64 | A loop of `get` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Rate | **71 to 83** | 119 to 130 | 100 to 119 | 97 to 105 | 62 to 69 | 42 to 52 | 2.1 to 2.5 |

`python -m operations`, with the [paths of the hand-off benchmark](../docs/benchmarks.md#beside-other-systems), on five nodes that share one disk. Cells give the medians of C++ / Python
in milliseconds. In parentheses is an estimate of the limit from the same run: the round trips and the log sync, plus a
bare checksum, copy, 8-connection `sendfile` transfer or file write. It is no strict bound: from 300 MB, Rostrum's transfers
are faster than that plain one.

| Operation | 100 B | 1 MB | 30 MB | 300 MB | 4 GB |
| --- | ---: | ---: | ---: | ---: | ---: |
| put | 0.98 / 1 (0.65) | 1.7 / 1.9 (1.2) | 5 / 5.2 (4) | 21 / 23 (32) | 240 / 200 (370) |
| put of 100 named arrays | 1 / 1.3 (0.65) | 1.7 / 2 (1.2) | 4.9 / 5.2 (4) | 21 / 24 (32) | 240 / 210 (370) |
| put of reversed rows | 0.83 / 0.93 (0.65) | 1.6 / 2 (1.2) | 6.2 / 6.3 (4) | 25 / 29 (32) | 300 / 300 (370) |
| put of a transposed matrix | 0.96 / 0.92 (0.65) | 1.6 / 2 (1.2) | 6.6 / 6.8 (4) | 31 / 42 (32) | 510 / 500 (370) |
| put of a Fortran-order cube | 0.98 / 0.88 (0.65) | 1.7 / 2.3 (1.2) | 7.9 / 7.9 (4) | 46 / 59 (32) | 540 / 540 (370) |
| put_async, until it returns | 0.04 / 0.096 (0.00014) | 0.3 / 0.38 (0.084) | 2.2 / 2.5 (0.96) | 12 / 14 (15) | 210 / 170 (92) |
| allocate and commit | 0.92 / 0.93 (0.65) | 1.7 / 1.9 (1.2) | 4.9 / 5 (4) | 23 / 21 (32) | 180 / 230 (370) |
| put, two tolerated failures | 1.1 / 1 (0.65) | 2 / 2.3 (1.2) | 5.9 / 6.9 (4) | 32 / 32 (32) | 270 / 270 (370) |
| put, disk durability | 2.7 / 2.2 (1.1) | 3.5 / 3.6 (1.6) | 34 / 37 (18) | 210 / 230 (160) | 2900 / 2800 (1600) |
| put, no local node | 1.1 / 0.94 (0.65) | 1.9 / 2.1 (1.2) | 7.2 / 7.9 (4) | 37 / 43 (32) | 400 / 450 (370) |
| get, view | 0.32 / 0.37 (0.45) | 0.38 / 0.42 (0.57) | 1 / 1.5 (1.1) | 5.7 / 6.6 (8.6) | 67 / 82 (63) |
| get, copy | 0.36 / 0.34 (0.45) | 0.47 / 0.56 (0.61) | 1.5 / 1.8 (1.6) | 9.5 / 14 (15) | 90 / 120 (93) |
| get, out | 0.36 / 0.36 (0.45) | 0.48 / 0.5 (0.61) | 1.5 / 1.8 (1.6) | 15 / 9.6 (15) | 87 / 120 (93) |
| get, no local node | 0.39 / 0.41 (0.51) | 0.72 / 0.82 (1) | 4.5 / 4.8 (3.8) | 25 / 27 (32) | 290 / 300 (370) |
| subscribe, until the first view | 0.86 / 0.89 (0.45) | 0.82 / 0.78 (0.57) | 1.4 / 1.9 (1.1) | 6.4 / 7.7 (8.6) | 79 / 83 (63) |
| get, view, from another node | 0.59 / 0.62 (0.51) | 1.2 / 1 (1) | 4.3 / 4.9 (3.8) | 24 / 28 (32) | 240 / 260 (370) |
| put of 100 bytes beside puts of this size | 1.4 / 1.3 (0.59) | 1.3 / 1.2 (0.67) | 1.7 / 1.8 (0.8) | 4.4 / 3.9 (0.63) | 4.3 / 5.2 (0.63) |
| `rostrum put` of a cached file | 6.8 (0.65) | 9 (1.2) | 13 (4) | 32 (32) | 240 (370) |
| `rostrum get` to a file | 4.8 (0.49) | 6.8 (0.72) | 14 (6.2) | 70 (51) | 810 (620) |

| Operation | C++ | Python | Command line | Estimated limit |
| --- | ---: | ---: | ---: | ---: |
| connect | 0.48 | 0.59 | | |
| stat | 0.3 | 0.39 | 7.7 | 0.49 |
| ack | 0.7 | 0.77 | 9.1 | 0.64 |
| subscribe | 1.3 | 1.1 | 8.3 | 0.49 |
| list of 1,000 names | 4.8 | 6.8 | 13 | |

A command takes 5 to 8 ms to start and connect, where `true` takes 1.1 ms. A get with a copy reuses the memory of the
previous one; the first also pays for new pages. The 4 GB column needs about 70 GB of RAM.
