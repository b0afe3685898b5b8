# Where puts lose time during a stall

## Problem

With [paced spill](spill-pacing.md), put p99 during the stall of `bench spill` was still 1.24, 3.96 and
1.34 times that before it on an idle VM, and 93 to 204 ms with 64 KiB objects. The target is 1.2.

## Method

A temporary build timed each put's phases, each log sync and each disk job. One short run with 4 MB
objects on a busy VM, p50 / p99 in ms:

| Simulation ranks' puts | Before the stall | During it |
| --- | --- | --- |
| Reservation and copy | 1.5 / 3.8 | 1.5 / 4.4 |
| Rest of the replica's transfer | 1.4 / 5.6 | 1.5 / 5.1 |
| Commit | 3.5 / 10.5 | **4.1 / 14.3** |
| One voter's log sync | 1.5 / 6.7 | **2.3 / 38.7** |

Only the commit changes. That disposed of the first guesses: no target declined, no put was forwarded,
the copy met no cold pages, creating and allocating a file took 0.2 ms, and the filesystem has no journal
through which spill could entangle the log. Four causes remained.

## 1. Measuring the limit saturates the disk

The pacer found the cgroup's limit by exceeding it for half a second, 20 times in 14 s over ten nodes. A
log sync then waited up to 100 ms, and a commit lost a voter or, when measurements coincided, its quorum.

A node now reads the limit and the bytes written from its cgroup twice a second, and spills at 95% of the
limit less what the log and other processes wrote. No measurement ran in a 53 s stall, log sync p99 was
10 ms, and the rate stayed at 37.6 MB/s. Measuring remains for limits that are not declared, such as a
cloud volume's.

## 2. Spill writes coincide with commits

A burst of puts starts the spill and the moves, so they run just when the burst commits, and a sync
flushes the whole device. On an idle VM, a program synced ten logs beside twelve writers of 27 MB/s:

| Writers | Sync p50 | p90 | p99, ms |
| --- | --- | --- | --- |
| None | 0.90 | 1.08 | 1.3 |
| 512 KiB writes | 0.94 | 2.90 | 5.0 |
| The same with `O_DSYNC` | 0.81 | 2.92 | 4.6 |
| 128 KiB writes | 0.85 | 1.20 | 10.6 |
| 512 KiB, paused from the start of the sync | 0.85 | 2.22 | 4.1 |
| **512 KiB, paused from 2 ms before it** | 0.80 | 1.03 | 1.2 |

The pause has to start before the sync, so a node also pauses when it reserves a copy for a put. To compare
variants under the same noise, one build switched between them every second of one stall. Put times in ms:

| Cumulative | Busy VM, p50 / p90 / p99 | Idle VM |
| --- | --- | --- |
| Before the stall | 4.8 / 6.9 / 8.2 | 4.5 / 5.6 / 6.7 |
| Declared limit | 5.8 / 8.9 / 15 | 5.0 / 10.7 / 33 |
| Writes of 5 ms of the rate, not 20 ms | 5.6 / 9.0 / 16 | 5.0 / 13.6 / 34 |
| Spill pauses for commits | 5.2 / 9.0 / 18 | 4.9 / 10.1 / 42 |
| **So do moves** | 5.4 / 8.5 / 15 | 4.7 / 8.7 / 58 |
| Plus a sync of each spill file | 5.6 / 8.6 / 18 | 4.7 / 6.4 / 12 |

The p99 of 650 samples belongs to cause 3, and does not rank the variants. Smaller writes gained nothing
by themselves. The sync of each file was left out: it gained nothing on the busy VM, its log sync p99 on
the idle one was the same 29 ms, and it would add a journal commit per object on most filesystems. It is
the first thing to try again.

A pause is repaid from a token bucket and ends at 25 ms of debt, so it costs no rate. It therefore does
nothing while commits never stop, or while spill runs flat out on a disk without a rate limit.

## 3. The twelve disks are one virtual device

In the idle VM's run, the 60 slowest puts all came in the last 14 s of the stall, after about 14 GB. The
device then completed the writes of all nodes together, about every 6 ms, where a write had taken 0.4 ms,
and log syncs took 30 to 40 ms. That looks like a limit or writeback on the host, which the guest cannot
see. It does not always happen: fio wrote 18 GB at the same rate on the busy VM without such a step, and so
did two of the three final runs. None of the variants above kept log syncs fast while it lasted.

## 4. Small puts went to a saturated disk

The first 64 KiB workload had 24 ranks on six nodes:

```sh
rostrum bench spill --nodes 6 --racks 3 --ram 32MB --disk-rate 10MB --simulation-ranks 24 \
    --analysis-ranks 6 --training-ranks 0 --snapshot-size 64KiB --size-spread 0 --period 56ms \
    --periods 300 --stall analysis --stall-period 86 --stall-duration 12s
```

| One run each, busy VM | Put p99 before / during, ms | Commit p99 during | Declined deliveries |
| --- | --- | --- | --- |
| At first | 57 / 220 | 103 | 3,900 |
| Declared limit | 19 / 298 | 6.6 | 3,615 |
| Four objects in each block of a pack file | 15 / 209 | 16 | 3,617 |
| Forwarding by trial allocation, and no deliveries for a second after a refusal | 29 / 22 | 14 | 252 |
| The same with one object in each block again, and pauses; load average 140 | 135 / 139 | Not traced | Not traced |

- A node with some free RAM, but no 64 KiB that it could allocate, did not forward the put. It wrote it to
  its own disk, behind 600 ms of spill.
- Each put first sent its bytes to the stalled consumer. The refusal also replaced that node's load report,
  which placement needs to fill the nodes evenly.
- A header and its padding add 6% to a 64 KiB object. Larger blocks save most of that, but were reverted:
  in the test that keeps a few objects of each pack file, a full node could reuse a quarter of the space
  that it had freed, and not over 90%.

That workload writes 60 MB/s of blocks and about 6 MB/s of logs to 60 MB/s of disks, so its puts must slow down
once RAM is full. The target assumes that all disks together keep up, and the workload
[below](#runs-of-the-spill-benchmark) has the default's proportions.

## Result

| Three runs on an idle VM | Before | After |
| --- | --- | --- |
| Put p99 ratio, 4 MB objects | 1.24, 3.96, 1.34 | 1.05, 1.61, 1.00 |
| Put p99 ratio, 64 KiB objects (the new workload) | Not run | 1.34, 1.16, 1.16 |
| Read-back from all disks, MB/s | 350, 367, 352 | 326, 282, 335 |
| Time to drain, s | 27, 26, 28 | 27, 34, 28 |

The 1.61 is cause 3 again, in the last 12 s, and this time the kernel's statistics of the device show it. The
remedy to try is a second device for the consensus logs. The 1.34 is 0.8 ms, and was not traced. Neither was
the lower read-back rate; the two columns are from different VMs, and other changes lie between them.

Without a rate limit, one Python client put 16 times the RAM of three nodes, in sizes from 1 byte to 80 MiB,
while another read the oldest. The disk wrote 718, 651 and 800 MB/s and read 381, 343 and 430 MB/s at once.
Just before each run, fio only wrote, at 1,347, 1,576 and 941 MB/s.

## Runs of the spill benchmark

`rostrum bench spill --fio` stalls training for 60 s on 12 nodes, each with a 192 MB arena, a 40 MB/s
disk and a memory cgroup. Two nodes produce the backlog at 80 MB/s each, in 4 MB objects; it is 4.2
times the space's RAM. These are three runs on a 32-core AMD EPYC VM that ran nothing else, on a shared host.
The disks are cgroup limits on one virtual device, and fio ran before the first run.

| | Target | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| Put p50 before / during the stall | | 4.0 / 4.0 ms | 4.2 / 4.0 ms | 4.3 / 4.1 ms |
| Put p99 before / during the stall | 1.2x | 6.0 / 6.4 ms (1.05x) | 6.3 / 10.1 ms (1.61x, missed) | 6.6 / 6.6 ms (1.00x) |
| Puts refused | 0 | 0 | 0 | 0 |
| Versions lost, corrupt or undelivered | 0 | 0 | 0 | 0 |
| Spill, busiest disk (fio: 40.8 MB/s) | 85% | 37.7 MB/s (93%) | 37.5 MB/s (92%) | 37.7 MB/s (92%) |
| Read-back, busiest disk | 85% | 40.0 MB/s (98%) | 40.0 MB/s (98%) | 39.9 MB/s (98%) |
| Spill / read-back, all 12 disks | | 320 / 326 MB/s | 320 / 282 MB/s | 320 / 335 MB/s |
| Time to drain | | 27 s | 34 s | 28 s |
| Writes per replica | 1.1 | 1.00 | 0.99 | 0.99 |
| Bytes written before the stall | 1% | 0.0% | 0.0% | 0.0% |

In run 2, put p99 was 5.8 to 6.3 ms for the first 48 s of the stall. The virtual device's mean write time
then rose from 0.24 to 2.8 ms at the same load, and every commit waits for a sync on that device.

With 64 KiB objects, two nodes produce 13 MB/s each for 10 MB/s disks. The stall lasts 30 s, and its backlog
is 4.1 times the RAM. The runs alternated with those above.

```sh
rostrum bench spill --fio --ram 16MB --disk-rate 10MB --simulation-ranks 2 --training-ranks 0 \
    --snapshot-size 64KiB --size-spread 0 --period 5ms --warmup-periods 200 --periods 7600 \
    --stall analysis --stall-period 1601 --stall-duration 30s
```

| 64 KiB objects | Target | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| Put p99 before / during the stall | 1.2x | 2.3 / 3.0 ms (1.34x, missed) | 2.7 / 3.1 ms (1.16x) | 2.5 / 2.9 ms (1.16x) |
| Puts refused; versions lost, corrupt or undelivered | 0 | 0 | 0 | 0 |
| Spill, busiest disk (fio: 10.0 MB/s) | 50% | 7.7 MB/s (77%) | 6.0 MB/s (60%) | 9.5 MB/s (95%) |
| Read-back, busiest disk | 50% | 9.4 MB/s (94%) | 9.3 MB/s (93%) | 9.4 MB/s (94%) |
| Spill / read-back, all 12 disks | | 56 / 74 MB/s | 56 / 72 MB/s | 56 / 65 MB/s |
| Writes per replica | 1.1 | 0.98 | 0.96 | 0.97 |

One run with a 60 s stall and `--ram 32MB`, on 16 cores of a busy VM, gave 1.29x, 95% and 95%.

A group of 6 members stalls for 60 s, and about half of the backlog fits on their nodes ([the command](stall-placement.md#the-group-undid-the-placement); one run each, on a busy VM):

| The stall begins | Network bytes per byte | Target | Drain | Its links need |
| --- | ---: | ---: | ---: | ---: |
| With the first burst | **1.80** | 1.71 | 37 s | 23.8 s |
| With the third | **1.68** | 1.62 | 32 s | 24.0 s |

Trials of detours, which are a sixth of these 3 MB objects, carry 0.09 of that. The drain misses its target of 85% of the links' rate, because the members first read the versions that their nodes hold.

With [`--spill-dir`](../docs/diskless-hosts.md), the logs are in RAM and all nodes share one limit: `bench spill --fio --data-dir /dev/shm/b --spill-dir DIR --disk-rate 27MB`.
The stall then needs 99% of that limit. The last column is one run on an overloaded VM, with an eighth of the sizes (`--ram 24MB --disk-rate 5MB --snapshot-size 500KB --reduced-size 500KB`), which needs 67%.

| Shared directory | Target | Three runs at 99% | One run at 67% |
| --- | --- | --- | --- |
| Puts refused; versions lost, corrupt or undelivered | 0 | 0 | 0 |
| Put p50 before / during the stall | | 3.6 / 4.6, 4.9 / 4.7, 5.2 / 8.7 ms | 7.2 / 8.7 ms |
| Put p99 before / during the stall | 1.2x | 5.4 / 558, 8.3 / 499, 11.6 / 549 ms (**47 to 104x, missed**) | 21 / 24 ms (1.13x) |
| Spill, relative to fio | 85% | 100%, 100%, 94% | All that arrived |
| Read-back | | 87%, 80%, 71% | 94% of the limit |
| Writes per replica | 1.1 | 1.26, 1.24, 1.29 (missed) | 0.97 |
