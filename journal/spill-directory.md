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

[The figures](spill-put-latency.md#runs-of-the-spill-benchmark) meet the targets for refusals and the rate at 99% of the filesystem's limit, and for the p99 only with headroom.

### The slow puts on a saturated filesystem

Two runs with an eighth of the sizes (`--ram 24MB --snapshot-size 500KB --reduced-size 500KB`) had limits on both sides of the 40.6 MB/s that the stall needs. The VM's load was 120 in the first, and up to 1,000 in the second,
which also slowed its analysis. The rates and shares are from 30 s within the stall.

| Limit of the filesystem | 40.5 MB/s | 38.4 MB/s |
| --- | --- | --- |
| Put p99 before / during the stall | 17 / 23 ms | 104 / 1,690 ms |
| Writes of each of the two nodes that produce the backlog | 10.3 MB/s | 3.0 to 3.1 MB/s |
| Writes of each other node | 1.5 to 3.0 MB/s | 3.1 to 3.4 MB/s |
| Share of its time that an analysis rank spends in puts | 14% | 85% |
| Writes per replica | 0.97 | 1.54 |

So it is a threshold, not a gradual rise. While some nodes have less to write than their equal share, the producers' nodes get the rest of the filesystem's rate, and overflow for the remainder. Once all are above 60% of their arenas,
none accepts overflow, the filesystem divides its rate equally, and the arenas fill. Puts then go straight to it, analysis falls behind, and its input is spilled too, which raises the demand and keeps the state until the stall ends.
The runs at 99% had the same sign, 1.24 to 1.29 writes per replica, but have not been repeated with these counters.

Above 100% some put has to wait. The margin below it is the RAM between 50% and 60% of the other nodes, which is 0.6 s of this backlog, or 1% of a 60 s stall. Two changes would widen it, and neither was built:

| Option | Verdict |
| --- | --- |
| Accept overflow up to 75%, and give it from 85% | By calculation, it moves the threshold by 1.5% of the rate, and halves the RAM that a producer's node has for a burst. |
| Start to spill at 25% | It moves the threshold by 3%, but writes to the shared filesystem in a steady state. |

The first small runs blocked puts for 20 s, which looked like a hang of the filesystem. It was the benchmark: each node had its own memory cgroup, and divided that limit by the node count again.

## Consumed logs in the consensus simulator

The simulator has two further kinds of fault: consumed logs in up to `f` domains, and power losses that leave consumed logs or empty disks on any nodes. After the latter it checks only safety.

Their first runs had safety failures, and 4 of 51,000 groups did not resume. The first guess was an artefact of the simulator, which bootstraps its group at every start. That explained most
failures, but nodes [could do the same](bugs/second-bootstrap.md). The others were [two faults of the stale flag](bugs/stale-logs-while-catching-up.md).
