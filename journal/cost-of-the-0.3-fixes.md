# What the fixes of 0.3 cost on the put and get paths

Release 0.2 and commit 98f68e4, which has most of the fixes, ran alternately, three times each, on an otherwise idle virtual
machine with 32 AMD EPYC cores. The fixes were measured together, not one by one.

| `rostrum bench` | 0.2 | 98f68e4 |
| --- | --- | --- |
| `handoff --size 300MB`, p50 in ms | 26.6, 28.3, 27.0 | 27.1, 25.8, 27.3 |
| `handoff --size 4KiB`, p50 in ms | 2.04, 1.91, 1.93 | 2.14, 1.82, 2.05 |
| `put-rate --duration 3s`, puts per second | 74,800, 77,500, 88,100 | 87,600, 87,300, 85,300 |
| The [campaign with a silent node](failure-pause.md#runs-of-the-campaign), ms above the steady-state worst | 97, 8, 32 | 36, 25, 14 |
| The same with `--fault-phase delivery` | 101, 130, 92 | 85, 137, 119 |

The ranges overlap in every row. Not measured: Python and PyTorch, lineage puts, full spaces, and separate machines.

Commit 6e4be59 has nearly all later fixes. Its machine was noisy: the virtual cores waited 7 to 81 s per run. The hand-off times of these runs were not kept.

| `rostrum bench` | 0.2 | 6e4be59 |
| --- | --- | --- |
| `handoff --size 300MB`, CPU-seconds per GB | 0.920, 0.921, 0.904 | 0.935, 0.939, 0.886 |
| `handoff --size 4KiB`, CPU-seconds per GB | 9,570, 10,200, 8,280 | 11,790, 9,090, 10,410 |
| `put-rate --duration 3s`, puts per second | 42,200, 60,400, 97,300 | 63,400, 73,800, 69,600 |

Commit 6b60a31 adds read leases and reservations for lineage, among others. The ranges overlap in every row.

| `rostrum bench` | 0.2 | 6b60a31 |
| --- | --- | --- |
| `handoff --size 300MB`, p50 in ms | 28.5, 29.2, 29.8 | 27.8, 29.9, 28.7 |
| `handoff --size 4KiB`, p50 in ms | 1.87, 1.99, 2.21 | 2.07, 1.94, 2.29 |
| `put-rate --duration 3s`, puts per second | 72,500, 78,300, 79,500 | 78,500, 76,700, 74,200 |

Commit 82586f9 adds the epoch of a put and the cancellations, among others. The ranges overlap, but its median put rate is 10% lower; its slowest run had the longest wait for virtual cores.

| `rostrum bench` | 0.2 | 82586f9 |
| --- | --- | --- |
| `handoff --size 300MB`, p50 in ms | 32.3, 30.1, 30.2 | 31.0, 32.2, 28.7 |
| `handoff --size 4KiB`, p50 in ms | 2.02, 2.37, 2.31 | 2.17, 2.30, 2.15 |
| `put-rate --duration 3s`, puts per second | 80,800, 70,200, 92,500 | 54,300, 85,300, 72,700 |
