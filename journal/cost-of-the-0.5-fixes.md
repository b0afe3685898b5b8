# What the fixes of 0.5 cost on the put and get paths

Release 0.4 (76eaf298) and commit 6de799bf, which has the fixes of lost data and most others, ran alternately, three times each, on an otherwise idle virtual machine
with 32 AMD EPYC cores. The fixes were measured together.

| `rostrum bench` | 0.4 | 6de799bf |
| --- | --- | --- |
| `handoff --size 300MB --periods 12`, p50 in ms | 28.2, 26.6, 26.1 | 28.5, 27.4, 25.3 |
| The same, CPU-seconds per GB | 0.950, 0.946, 0.883 | 0.985, 0.950, 0.943 |
| `handoff --size 4KiB --period 50ms --periods 100`, p50 in ms | 1.99, 1.93, 1.88 | 2.15, 1.78, 1.96 |
| `put-rate --duration 3s`, puts per second | 75,600, 78,900, 70,900 | 77,800, 76,500, 68,600 |
| The campaign below, steady-state p50 in ms | 86.0, 84.1, 85.4 | 82.5, 87.6, 84.7 |
| Its worst hand-off through the failure, in ms | 117, 145, 132 | 134, 125, 124 |

The campaign is `campaign --fault silent-node --period 2s --periods 7 --fault-period 5 --size-spread 0.3 --busy-ranks 1 --busy-factor 3`. The ranges overlap in every row.

These ran alternately, three times each, on a busy machine:

| Case | 0.4 | With the fixes |
| --- | --- | --- |
| A `StreamDataset` batch of 32 tiny samples, in ms | 1.0 to 1.7 | 1.8 to 2.5 |
| `get_many` of 1,000 tiny objects | | Up to 20% longer |
| An event of a group, in µs | 29 to 37 | 30 to 31 |
| The same with `ack_timeout` | 58 to 70 | 74 to 107 |

Not measured: puts in a run, step subscriptions, selections, the ADIOS2 engine, which has more collective calls in each step, and separate machines.
