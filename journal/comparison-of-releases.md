# The first version, 0.3 and 0.4 beside other systems

**Question.** What has each release gained on one machine, where does 0.4 stand beside other systems, and what did its changes cost?

Unless marked, every run had an otherwise idle 32-core AMD EPYC virtual machine on a shared host, and a network namespace with no route out. Each table is from one such
machine, with its columns in turns. Cells list every run. Two machines of this type differ by 5% to 20%, so only the figures of one table can be compared.

## Beside the first version

`benchmarks/release_figures.py`, on 119d3d7 and on 0.4 before its last changes.

| | 119d3d7 | 0.4 | Ratio of the medians |
| --- | --- | --- | ---: |
| 4 KiB hand-off, p50 in ms | 1.50, 1.36, 1.73 | 1.22, 1.32, 1.42 | 0.88 |
| 1 MB | 2.48, 2.29, 2.13 | 2.11, 2.33, 2.34 | 1.02 |
| 30 MB | 13.4, 14.3, 14.1 | 6.31, 6.08, 6.13 | 0.44 |
| 300 MB | 102, 98, 104 | 29.2, 29.6, 29.4 | 0.29 |
| Its CPU-s/GB | 0.99, 0.95, 0.97 | 0.92, 0.87, 0.91 | 0.94 |
| The campaign, p50 in ms | 205, 206, 192 | 87, 89, 86 | 0.42 |
| Its CPU-s/GB | 1.94, 1.87, 1.71 | 1.38, 1.43, 1.36 | 0.74 |
| Its worst hand-off through a silent failure, in ms | 429, 526, 551 | 124, 133, 132 | 0.25 |
| Thousand 1 KiB puts a second, from 16 Python processes | 93, 97, 84 | 96, 93, 99 | 1.04 |

Large objects became 2.3 to 3.5 times as fast, and a failure costs a quarter. **Small objects gained nothing that exceeds the noise.** The [work on their rate](small-put-rate.md)
and [latency](small-object-latency.md) has probably been offset by what [safety](cost-of-safety.md) added.

## Beside release 0.3

The same script on 66f9ddb and on ca2a8d49. The host withheld the virtual CPUs for about 1 s of each old run, and for 17, 10 and 78 s of the new ones, which also included the many-node cases below.

| | 66f9ddb | ca2a8d49 | Ratio of the medians |
| --- | --- | --- | ---: |
| 4 KiB hand-off, p50 in ms | 1.64, 1.55, 1.31 | 1.00, 1.68, 1.36 | 0.88 |
| 1 MB | 2.45, 2.51, 2.13 | 2.26, 2.50, 2.32 | 0.95 |
| 30 MB | 6.79, 6.03, 5.95 | 5.99, 6.51, 6.48 | 1.07 |
| 300 MB | 28.4, 28.0, 28.5 | 28.8, 30.9, 29.0 | **1.02** |
| Its CPU-s/GB | 0.79, 0.76, 0.81 | 0.89, 0.94, 0.87 | **1.13** |
| The campaign, p50 in ms | 81, 79, 79 | 88, 90, 87 | **1.11** |
| Its CPU-s/GB | 1.32, 1.30, 1.35 | 1.34, 1.38, 1.34 | 1.02 |
| Its worst hand-off through a silent failure, in ms | 137, 134, 140 | 136, 124, 136 | 0.99 |
| Thousand 1 KiB puts a second | 88, 108, 98 | 94, 88, 55 | 0.90 |

In the bold rows the ranges do not overlap, so the aim that no benchmark is slower than 0.3 is missed. That is the price of [a wakeup for each batch](cpu-per-byte.md#counts-after-the-new-data-path), as far as it was traced.
The put rate of 55 was not repeated or explained. On an even, fast network 0.4 gains nothing; its gains are on uneven ones:

| `uneven_campaigns.py --jobs 7`: worst hand-off from burst 6, s | 0.3's policies, [on another machine](levelling-on-one-machine.md) | ca2a8d49 | Its first burst |
| --- | --- | --- | --- |
| Even links | 1.9 to 2.1 | 0.81, 0.82 | 0.82, 0.82 |
| Uneven links | 8.6 to 14.3 | 0.93, 0.93 | 1.19, 1.24 |
| Two zones | 14 to 21 | 1.64, 4.92 | 2.18, 1.84 |
| Slow paths | 35 to 43 | 0.83, 0.85 | 1.37, 0.85 |
| Cut paths | 2.0 to 3.7 | 0.81, 0.87 | 0.86, 1.07 |
| A slow link | 20 to 60 | 1.50, 1.30 | |
| A lossy link ([more runs](lossy-link-tail.md) had a longer tail) | 15 to 33 | 1.36, 1.31 | |
| Only small packets | Never finished | 1.34, 1.60 | |
| Cut from a leader | 0.9 to 4.0 | 0.81, 0.82 | |
| A throttled node | 2.0 to 2.7 | 1.42, 2.02 | |
| A frozen member | 12 to 13 | 1.50, 1.55 | |
| A member is killed, leaves or is slower | 2.0 to 2.5, growing | 0.89 to 0.90 | |

In the 14 first bursts on even links, 15 of 336 snapshots took a second transfer.

## Beside other systems

Three rounds of `python -m handoff` on the code of 5d4f747b. These are the medians; [handoff.json](../docs/figures/handoff.json) has each round. Ray and the files were left out with several pairs, for time;
[earlier runs](handoff-speed.md#runs-beside-other-systems-before-04) had them 4.5 and 11 times slower than Rostrum there.

| System | 4 KiB, ms | 1 MB | 30 MB | 300 MB | 8 aligned, p99 | 8 saturated, GB/s | CPU-s/GB: one pair | Paced | Saturated |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Rostrum | 1.05 | 1.99 | 5.4 | 23.9 | 129 | 20.6 | 0.86 | 1.24 | 1.24 |
| ADIOS2 SST | 0.34 | 0.87 | 14.4 | 107 | 382 | 8.07 | 0.51 | 0.97 | 1.27 |
| Mooncake Store | 1.19 | 2.13 | 17.4 | 121 | 454 | 12.0 | 1.04 | | 1.81 |
| Ray | 3.88 | 4.81 | 25.9 | 179 | | | 1.75 | | |
| Valkey with a replica | 0.67 | 2.53 | 41.4 | 499 | 879 | 3.25 | 3.04 | | 5.34 |
| Synced local files | 0.71 | 2.16 | 35.5 | 214 | | | 0.45 | | |
| Raw TCP | 0.05 | 0.26 | 3.8 | 23.6 | 169 | 21.9 | 0.72 | | 0.86 |

The aim of twice the best peer's speed is met from 30 MB on, in every round, except with saturated pairs: twice Mooncake's rate is more than raw TCP reaches.
It is missed for small objects, where SST has no replica and no sync, and so is the aim for [CPU time](cpu-per-byte.md).

| 1.94 GB from 24 writers to 8 readers, in ms | Rostrum | SST |
| --- | --- | --- |
| `global_arrays.py` (Python), slabs | 184, 188, 198 | 649, 658, 626 |
| Pencils | 216, 206, 218 | 802, 748, 791 |
| `adios2_field.py` (one C++ ADIOS2 program), slabs | 208, 201, 212 | 399, 435, 448 |
| Pencils | 230, 222, 246 | 477, 522, 507 |
| Its writers block, slabs | 106, 109, 113 | 170, 176, 186 |

SST is 1.5 times as fast from C++ as from Python. Against that faster figure, the Python client still has 2.3 times its speed. On a busy machine, the engine had seemed [3 to 4 times as fast](adios2-engine.md#runs-beside-sst-on-a-busy-machine), which overstated it.

## Hard cases of 0.4

| `bench campaign --ram 3GB --disk 14GB --period 2s --periods 13` | Fresh | `--aged` |
| --- | --- | --- |
| Hand-off p50, ms | 92, 94, 95 | 132, 123, 105 |
| p99, which is the worst of 72 | 104, 106, 113 | 693, 1,210, 440 |
| The longest put | 83, 90, 95 | 692, 781, 213 |
| Network bytes per byte | 1.03 | 1.21, 1.34, 1.16 |

The aged space misses its target of 1.1. The slowest hand-offs mostly wait in their puts, in arenas that begin with a backlog above the spill threshold. Four smaller runs on a busy machine showed failed allocations only while that backlog was unwritten, and slow hand-offs in the first three bursts.
One later run on a1bfbb30, with 16 bursts and no fresh space beside it, had a p50 of 96 ms and a p99 of 162 ms, after a warm-up burst of 466 ms. From the sixth burst on, the bursts' medians were 84 to 103 ms and their worst 108 to 134 ms.
So the median recovers once the backlog has spilled, and the tail stays about a fifth longer.

| `fan_in_during_repair.py`: 64 readers, and 2 s for one copy | Seconds |
| --- | --- |
| The last read, with every node's RAM full of a backlog | 5.8, 5.1, 4.9 |
| The rack of one of the two holders freezes as the reads start | 9.3, 9.7, 8.5 |
| The reads start once that rack is declared dead | 4.9, 4.1, 4.6 |
| A put after those | 2.3, 2.5, 2.4 |

The target is 5 s. The repair had ended before the put, so the last row does not test a put during one. The disks are not throttled and no producer runs meanwhile, which is easier than the case in which 0.3 took 11 to 14 s.

| Other cases, on a1bfbb30 | Runs |
| --- | --- |
| `acknowledgements.py --versions 50000`, thousands a second: `ack_async`; `ack_many`; `ack` | 31.4, 33.1, 32.2; 27.2, 28.9, 30.1; 1.2, 1.3, 1.2 |
| `datasets.py`, samples a second of `StreamDataset`: 10,000 names; a million | 8,445, 8,472, 8,047; 8,530, 9,049, 8,143 |
| `VersionDataset`, whose listing of a million names takes 6.4 to 6.8 s | 23,822, 24,653, 25,936; 24,093, 26,458, 21,338 |
| `bench fan-in --readers 64`; with 5% frozen; with 5% slow | 1.14; 1.20; 1.16 T |
| `checkpoint_links.py --link-rate 2000000 --objects 20`, percent of the links: 4; 16; 64 nodes, side by side | 83, 89, 93; 81, 83, 81; 75, 78, 77 |
| Hand-offs of 2 MB meanwhile, relative to none: 4; 16 nodes (the run of 64 was ended at 170 s) | 7.2, 5.8, 4.5, 1.0; 6.2, 6.1, 2.6, 1.0, 1.0 |
| With 100 MB/s links, 10 MB objects and 100 MB hand-offs: percent; hand-offs | 89, 89, 89; 1.13, 1.03, 1.00 |
| `several_adapters.py`, four over one: 100 MB; 10 MB | 3.80, 3.80; 3.81, 3.84, 3.85 |

| Other cases, on ca2a8d49 | Runs |
| --- | --- |
| `bench fan-in --readers 300 --size 100MB --link-rate 12.5MB` | 1.47 T, at 5.9 CPU-s/GB; an earlier release needed [3.3](fan-in.md#runs-of-the-fan-in-benchmark) with twice the size and rate |
| `puts_during_spill.py`, p99 in ms: steady; spill; drain | 2.2, 1.6, 2.2; 6.1, 8.3, 7.4; 24.5, 28.7, 25.1 |
| A bare sync meanwhile | 0.6, 0.5, 0.6; 2.4, 3.6, 3.8; 16.5, 23.9, 20.3 |
| `selection_bytes.py`, bytes sent: planes of 3,115,008 bytes across each axis | 3,124,888; 3,128,971; 3,119,297 |
| A halo of 1,038,336; a box of 4,096 in 8 blocks; a range of 100,000 | 1,041,062; 7,608; 101,431 |

One run of 300 readers with the default 200 MB, on a1bfbb30, was ended after 170 s without a result. Its log was not kept, and the cause is unknown. The run of half that size used 38 GB of RAM and took about 45 s.

## What each change of 0.4 gains and costs

These figures are from the linked entries, and most are from a busy machine. "Simulated" ones have no processing time.

| Change | Gain by itself | Cost elsewhere |
| --- | --- | --- |
| [Chunks choose their path](chunk-paths.md) | Fixed pairs with slow paths: from 4.5 s, growing by 3 s a burst, to about 1 s. A model beside snapshots: 10.8 to 3.1 s | A wakeup for each batch: up to [a third more CPU time](cpu-per-byte.md#on-a-link-that-limits-the-transfer) on a slow link. Detours add about 15% of bytes on slow paths |
| [Detours of late transfers](detours-of-late-transfers.md) | The last hand-off on 50 machines: 14 to over 25 s, to 8.7 s. Little on a second set | 10% of the bytes are relayed, instead of 4%. Up to 0.6 s of the median on the second set |
| [The receive window](receive-window.md) | Even links: 0.99 to 0.89 s, and 1.16 to 1.01 bytes per byte | Hand-offs beside a broadcast: 1.12 to 1.34 s. A tenth to a quarter of a fast link's rate, so it is off above 80 MB/s |
| [One assigner](group-assigner.md) | Simulated: a member leaves, 7.4 s and growing to 0.95 s; 80 tasks, 19 to 2.5 s | 2% to 12% of the versions change member, for up to 4% more bytes |
| [It follows transfers](transfer-progress.md) | A slow link: 8.5 to 11.4 s, to 1.3 to 5.3 s. Two zones: 13 to 21 s, to 2 to 12 s | Each member's node reports every 80 ms |
| [Degraded nodes](degraded-nodes.md) | 15% loss: 5.0 s, to 1.3 to 2.8 s. With only small packets, the campaign now ends | Test traffic, within a budget |
| [One hedge rule](put-hedging.md) | An overloaded consumer: goodput from 67% to 92%, and 2.49 to 1.08 bytes per byte | A trial of 1/64 of the object before a hedge |
| [The first burst](first-burst.md) | Second transfers, of 24: 6 to 18, to 4 to 13; with the assigner, 0 in five of nine runs | A name's first put waits up to 400 ms for its shard |
| [Placement in a stall](stall-placement.md) | 2.12 to 1.64 bytes per byte | About 4% more bytes written with slow disks |
| [Repair's tail](repair-tail.md) | Simulated: a source with slow paths, 2.30 to 1.65 times the limit | The worst seed with slow paths: 1.71 to 1.80 |
| [Repair in batches](small-object-repair.md) | A million objects: repair 4.7 to 3.3 s, drain 13.8 to 8.8 s | None measured |
| [Compaction](arena-compaction.md) | A hand-off in a fragmented arena: from 17 to 18 times a fresh one, to 0.8 to 1.5 | The small puts that fill the arena: 4 to 12 s, to 8 to 21 s |
| [One capacity rule](capacity-rule.md) | A full space can repair | Puts stop at 63% of the capacity with 3 or 4 racks, and at 92% with 50 |
| [Batched reads](batched-reads.md) | 2,000 reads a second, to 75,000 to 122,000 | Cached copies take RAM |
| [Batched acknowledgements](batched-acknowledgements.md) | 782 a second, to 32,000 | None measured |
| [Paged listings](dataset-backlog.md) | A backlog of a million names no longer slows `StreamDataset` | None measured |
| [Selections](selections.md) | A 4 KiB range moves 4 KiB instead of 256 KiB | The holder verifies and gathers, and the reader's node keeps no copy |
| [Checkpoints by all nodes](checkpoints.md) | 200,000 names: 22 to 2.7 s; their restore 36 s, to 7 to 11 s | Small hand-offs on slow links wait behind the workers' writes |
| [Verification in the scan](verification-at-resume.md) | 300,000 objects are protected after 6 to 8 s, instead of 32 to 47 | None measured |
| [Cheaper map updates](membership-at-10000-nodes.md) | Simulated with real CPU time: the longest step at 10,000 nodes, 26 to 7 ms | None measured |

[Another entry](levelling-on-one-machine.md) has what the first seven gain together.
