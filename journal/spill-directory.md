# Logs in RAM, and spill on a shared filesystem

## Problem

Most large machines have no local disk. With `--allow-any-filesystem` there were two bad choices: a data directory in RAM, where spill frees nothing and
`down` saves nothing, or one on the shared filesystem, for which every commit waits.

Splitting the two is easy. The hard part is that a saved log is a rollback in waiting: `down` saves it, `up` resumes, puts commit, and a power loss brings the old log back
on every voter. The recovery election tolerates old disks in `f` domains only, and cannot detect more.

## Which copy is current

| Option | Verdict |
| --- | --- |
| Delete the archive at a start | Safe, but a power loss then leaves `recover` nothing. |
| Rename it to `consumed` | Misses the other copy. A job runs on hosts A, the next on hosts B and loses power, and the third on A finds old logs in `/dev/shm` on every voter. A replaced process could also save its logs as fresh. |
| A counter of starts in both directories | A start that dies after its local marker leaves a number that the next host takes too. Writing the shared marker first would instead invalidate good local logs whenever a start is killed during a hang. |
| **A random, increasing id of each start in both directories** | Chosen. One empty file consumes every other copy, and a save by a replaced process is consumed by its name alone. |

## How a consumed log opens

| Option | Verdict |
| --- | --- |
| Keep it closed until `recover` restarts the node | A single node that lost power could not tell whether its group still runs. |
| Fence it with the next recovery generation | Its higher term would depose the live leader. |
| **A flag in the hard state, which votes report as an empty disk** | Chosen. The quorum rule for empty disks already gives the right answer for every mix of current, consumed and missing logs, and `recover` needs no change. The flag survives restarts and later saves, and the write that holds the member's promotion clears it. |

Two details were wrong in the first draft. Trimming a log to its snapshot rebuilt the hard state without the flag. And a node keeps the flag in a group that has
dropped it, so "any stale log" would have made `up` give up on a healthy space; only the controller's log decides now.

## Other decisions

- **The logs are also saved 0.4 s into a flush,** as consumed. Saved only at the end, a SIGKILL during the first job's flush would have left spill files and no directory.
- **The archive is one checksummed file.** A purge of old files would take a copied directory's snapshot on every node at once, which looks like a rolled-back disk.
- **`down` waits for each shutdown record,** because a node confirms its stop before it saves.
- **A spill error moves no votes,** and a stall lets spilled replicas leave RAM. On a local disk both rules protect data by using other nodes. Here every node has the fault at once.
- **Spill is not paced.** The pacer protects log syncs on the same device, and takes a high latency for a rate limit.
- **No periodic save.** It would shorten what a power loss takes, but the unspilled replicas are gone anyway, and checkpoints cover both.

## Names on new hosts

The first version gave the new hosts the free names in alphabetical order. An independent test found that a node which had died, or was drained, then took a host from its
replacement, whose data stayed absent without a warning. The nodes that started or exited last now come first.

## Results

[The figures](../docs/performance.md#spill) meet the targets for refusals and the rate at 99% of the filesystem's limit, and for the p99 only with headroom. The slow puts at 99% were not traced.
The likely cause is that the filesystem falls behind until arenas are full, so that puts go straight to it.

The first small runs blocked puts for 20 s, which looked like a hang of the filesystem. It was the benchmark: each node had its own memory cgroup, and divided that limit by the node count again.

## Consumed logs in the consensus simulator

The simulator has two further kinds of fault: consumed logs in up to `f` domains, and power losses that leave consumed logs or empty disks on any nodes. After the latter it checks only safety.

Their first runs had safety failures, and 4 of 51,000 groups did not resume. The first guess was an artefact of the simulator, which bootstraps its group at every start. That explained most
failures, but nodes [could do the same](bugs/second-bootstrap.md). The others were [two faults of the stale flag](bugs/stale-logs-while-catching-up.md).
