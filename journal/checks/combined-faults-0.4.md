# An independent check of combined faults, damaged packets and diskless hosts in 0.4

A tester (a model) ran real node and client processes on one machine with a load average of 90 to 270 on 32 cores, in network namespaces
without a route out. It wrote none of the code under test, but wrote the fixes that link here, which nobody else has checked. `failure_timeout` had its default,
except in the stops of diskless hosts (1 s) and some single cases. The drivers were temporary.

## Findings

| Finding | Found by | State |
| --- | --- | --- |
| `step.ack()` retired a version that its reader had found lost, if the holder had returned. | Reading the code | [Fixed](../bugs/ack-of-a-step-with-a-returned-version.md) |
| One damaged byte in a message changed a name, or aborted a node. | The first history with damaged packets | [Fixed](../bugs/damaged-message.md) |
| With `--spill-dir`, `up` on new hosts started dead nodes instead of their replacements, which had the data. It also left out a node if a host's earlier one had been drained. | Single cases | Fixed, and the cases were repeated. `up` warns of a node without a host. |
| A TCP client with a cut or slow path to one holder waited 0.4 s for each object, so `get_many` timed out. 600 objects took 12 to 15 s. | Single cases | Fixed: 0.8 s. `test_batch_beside_an_unreachable_holder.py` |
| `fill_value` was truncated or overflowed silently, `ack_ranges` raised Python's own errors, and `checkpoint ""` wrote to the working directory. | Invalid input | Fixed |
| A step does not arrive again when its lost version returns. | Single cases | Added to the manual. A repeat could reach only some collective readers. |
| With about 1% of the large packets damaged, puts of 24 MB timed out, and one such repair had not finished after 120 s. | One history | Open, without a test |
| After a node was wiped while another was stalled, two `get_many` calls over TCP timed out at objects of 65,537 bytes, and the space was not healthy again within 120 s. | One run under AddressSanitizer | Open, and unexplained. The logs had no error, and no status was kept. A holder that serves no chunk from its disk would explain both. 53 further rounds of that fault did not repeat it, nor did 28 on a later build (60,822 records), or 1,000 seeds of `WipeBesideStallTest`, which simulates it without sockets. |

## Histories

Each had 8 or 12 nodes, two workload processes, and 90 to 120 s of faults. All but the diskless one had links of 60 MB/s, task queues, step readers, and objects of 24 MB.
Faults were combined: a node or rack failed while another was stalled for 80% of the time, had a slow link or had lost an adapter, and `drain` or `down` ran beside a slow link.
`status` confirmed degraded nodes in every row but the last two, and hedged and relayed bytes in every row but the last.

| Faults | Histories | Records | Recorded faults |
| --- | --- | --- | --- |
| Stalls, slow and lossy links, failing relays and adapters | 3 | 104,169 | 52 |
| The same with two tolerated failures | 2 | 93,214 | 54 |
| The same, and damaged packets, under AddressSanitizer and UBSan | 2 | 67,342 | 36 |
| Over 7,000 damaged packets, and failing relays | 3 | 149,663 | 96 |
| `--spill-dir`: wipes, partitions, signals, drains and stream changes | 1 | 49,065 | 52 |

Three further histories of the first and fourth kinds ran on later builds: 134,068 records, 71 faults and 6,725 damaged packets. So did 18 checkpoints with
their restores, and 14 stops of diskless hosts under 2,699 puts.

The history checker found no violation in them, and the sanitizers reported nothing. In one, parked tasks filled the driver's small disks, so puts got backpressure.
The same cause ended an earlier history with a `TIMEOUT_IGNORED`, because the workload reads a future only after its next `put_async`. That one is not counted.

## Other recorded workloads

| Workload | Calls | Faults | Checked |
| --- | --- | --- | --- |
| 16,000 small objects, `get_many`, `retire_all`, and steps without a run, with ghost cells, a shared group and restarting collective readers; 6 runs | 970,200 keys, 315 `retire_all` of which 114 timed out, 226 listings, 2,554 steps | 113 wipes, drains, cuts, freezes and stops, many beside a stall, slow paths or damaged packets | Bytes; complete listings; two racks once `status` says so; `retire_all` spares later puts; no step retires unread |
| Views, writers and boxes in arenas that fragment; 2 runs. No counter confirms a compaction. | 14,345 puts, 84,071 verified reads | 20 | The bytes of views that were held meanwhile |
| Checkpoints, with one stale and one read-only directory, each followed by a restore; 2 runs | 16,769 calls, 16,803 restored versions | 40 link faults, stalls and wipes; 19 signals to a restore | All 40 checkpoints succeeded, with every earlier put, acknowledgement and complete step. `up` refused each unfinished restore. |
| Diskless hosts with 3 and 5 voters. RAM is kept, emptied, or swapped with that of an earlier host. | 12,773 puts, 5,382 gets | 75 stops, power losses, hangs of the filesystem and kills during a flush; 16 killed starts; 14 recoveries | No reused number, stale latest version or wrong byte; no loss after a clean stop or one failure |
| Rolling restarts of a full space beside eight producers; 3 shapes | 2,473 puts | 42, then a rack | Puts stay within the usable capacity, the rack is repaired, and the space drains |
| `VersionDataset` on three ranks, with growing lists and workers | 100 epochs, 155,439 samples | 15 | Equal lists, and every sample in each epoch |

About 45 single cases covered tasks that kill their members, late and repeated nacks, batches beyond the arena, listings across a deletion, and a full,
unmounted or oddly named `--spill-dir`. About 1,450 calls and 210 commands had invalid arguments. Of 50 variants of hostfiles and settings, such as other line endings and encodings, 41 were
accepted, and 9 empty or malformed ones were refused.

## Changed tests

Verdicts come from reading every removed or changed line, skip and expected failure since commit 9c1f9fce, and that commit's own change.

| Change | Verdict |
| --- | --- |
| `test_full_space_refuses_puts_and_keeps_every_version` reads the capacity with `get_usage` | As strict: it waits for every node's counters, and the assertions are unchanged. |
| The adapter tests retire what they hand off | As strict, and the wait for a repaired adapter has 30 s instead of 60. |
| Three drains and a restore in full spaces have 30 s instead of 4 or 8 | As strict for their bugs, which never finished. A delay of up to 30 s now passes. |
| `remove_directory` repeats a deletion; one thread for OpenBLAS | Setup only |
| Two expected failures were removed, and two became strict; a further seed for `SlowRepairTest`; `RepeatedRestoreTest` | Stricter |
| `FullNodeMovesVersionsOnlyForAPutThatReturns` needs three refusals instead of two; the mutation `rebalance-a-lagging-consumer` | A changed policy, and the same bug on a rewritten line, which was not run again |
| The recipe program of the lineage scenarios copies a saved output | As strict: it still checks the digest of its inputs, and the checker the bytes. |
| `RollingRestartTest` no longer gives durable streams 6 KiB objects, and the guarantees count a replica "as it is stored" | Weaker, and accepted as an open bug: `DurableCapacityTest` is a strict expected failure, and the README has a row. One seed in 1,184 still fails at 16 KiB. |
| The frames in `test_invalid_connections.py` and the unit tests have valid checksums | The tester's own change. They still reach the limit of the length and the decoders. |
| The guarantees said that only P5 holds after more than `f` failures | Weaker, and restored: the tests apply every rule beyond `f`. |
| The README dropped its row of stale sequences, which need no failure | Weaker, and restored |

## Consumed logs in elections

A reading of `is_stale` and its uses found no way to lose a committed entry or to elect two leaders. A member with such a log has a new id, so only a recovery election
counts it, and as an empty disk. The flag ends with its promotion, which a leader without a responsive quorum cannot propose. Without `--spill-dir`, a candidate's own vote is never
empty, so the new rule for a tally of empty disks never applies.

## Not checked

Several hosts, added latency, ThreadSanitizer, a network filesystem, Slurm with `--spill-dir`, invalid input in C and Fortran, and ADIOS2.
