# A client's resident set

**Problem.** Slurm's `OverMemoryKill` adds up the resident sets of a job's processes, shared pages included. A client that had put and read 200 MB, and held none of it, had 400 MB resident, and in time
would have twice the arena. Four things kept memory that the caller had released:

| Cause | Now |
| --- | --- |
| The page table entries of the two arena mappings | Blocks of 2 MiB that no get, put or view uses are unmapped when they exceed 32 MiB in a mapping, and after 1 s without a release. That never changes the contents, so it needs no lock and no exact count. |
| The last large copy, kept for the next get. `MADV_FREE` pages count until there is memory pressure. | Freed after 1 s |
| All arrays of a dict, while one was referenced | Each array has its own owner. The pages of a released one are discarded by the next get, or after 1 s; at once would defeat the reuse of a buffer whose arrays go together. |
| Copies under 2 MiB, in glibc's heap. 2,000 released copies of 100 kB kept all 200 MB. | `malloc_trim`, 1 s after 16 MiB have been released |

**Options.** A timer alone leaves a busy client at twice the arena. A byte limit alone leaves 64 MiB in each of 128 ranks. Copying the small arrays out of a dict would copy a model of many tensors twice. A subscriber
that checksums an arriving object maps it once for each progress notice, so its releases are exempt from the byte limit.

**Cost.** Medians in ms of three alternating runs, on a machine with a load average of 60. "Before" is the same build with both limits off.

| Arena | Call | Before | Now | Now, but reads populate their pages first |
| --- | --- | --- | --- | --- |
| Huge pages | Put of 300 MB | 21, 19, 22 | 21, 16, 23 | |
| | View | 9, 8, 11 | 8, 9, 12 | |
| | Copy, 1.2 s after the last | 8, 10, 13 | 34, 17, 25 | |
| 4 KiB pages | Put of 300 MB | 27, 20, 21 | 76, 75, 80 | |
| | View | 11, 10, 10 | 48, 49, 50 | 57, 75, 67 |
| | Get of 1 MB | 0.19, 0.11, 0.12 | 0.25, 0.24, 0.30 | 0.52, 0.59, 0.60 |

With huge pages, which the node has from Linux 6.1, only an infrequent copy pays, for zeroing new pages. With 4 KiB pages a large call takes four times as long, which is 0.15 s for each GB. A killed job is worse, so the
limits are the default, and two variables lift them. Populating before a read was a wrong guess: one thread did what the four copying threads do faster by faulting.

The first version still kept 2 MB for each kept array of a large dict: the unused rest of the copy's last huge page. That block now has small pages.

**What remains.** A small view that has been read keeps its whole huge page resident until the next cleanup of that block.

**Test.** `tests/cluster/test_client_memory.py`.
