# Why consensus is our own

## The problem

The cluster map and each directory shard must survive a rack failure, and a leader's failure must cost
well under a second. That calls for up to 33 consensus groups inside one executable, on one port and
without root. The hand-off through a failure is the headline number, so we also need to control the
election timing, and to replay any failure from a seed.

## Options

The facts about other software come from the project's initial survey of their source and history.
Nothing in that survey was reproduced or benchmarked.

| Option | Why not |
| --- | --- |
| libraft 0.15.0, which Debian 12 ships | It predates fixes for faults that lose committed entries. For example, it commits an entry of an earlier term by counting replicas, and it can vote twice during a transfer. They are in its core, so a different I/O back end would not help, and we vendor no patched libraries. |
| libraft 0.22 | It has those fixes, but stock Debian 12 does not have it. It lacks read-index, so every "latest" would cost a replicated write. Storage, transport and the handling of lost disks would still be ours. |
| etcd for the map, and primary-backup shards | A second service for users to deploy. Fencing, catch-up and safe reads for the shards amount to most of Raft again, and etcd cannot run in our simulator. |
| Our own core | Every bug is ours. Chosen. |

None of the others handles a node that returns with an empty or rolled-back disk, which is routine on
node-local scratch space. That needs a change in the election rule itself; see
[consensus-recovery.md](consensus-recovery.md).

The price is paid in tests. The core has no clock, thread or I/O, it was written together with its
simulator, and each fault from the survey is a named test and a mutation that the simulator must
detect; see [simulation.md](simulation.md).

## Decisions inside it

**One write in flight per group.** The first sketch queued writes to a thread that merged them. The
core then has to track which of several pending writes a truncation has invalidated, which is where
libraft had several faults. With a single write, whatever is appended during a sync forms the next
write, so group commit needs no code, and a truncation clamps two indexes.

**Learners are not in the log.** The leader replicates to every node of the placement, and counts only
the members that the configuration names. A new leader rediscovers the learners in one round trip.

**One voter at a time, through a joint configuration.** The plan was plain single-member changes:
promote, then remove. That cannot keep every configuration safe against a rack failure. With five
voters over three racks as 2+2+1, replacing a voter of the first rack passes through 3+2+1 or 1+2+1,
and in both one rack holds half of the voters. Since every restart is a replacement, this would happen
daily. A joint configuration needs a majority of the old set and of the new one, and both are 2+2+1.
The steps are still sequential, and cost the same two commits. A change of size goes straight to the
placement, because sizes such as 2 and 4 have no safe distribution over three racks.

**Election slots, not random timeouts.** Random timeouts in 400 to 800 ms would miss a 600 ms failover
whenever all four survivors draw from the upper half, and after any split vote. Followers instead
stand 25 ms apart in configuration order, and one that grants a pre-vote postpones its own attempt,
once. In 200 simulated silent failures, half of them with a second voter dead, the first election
always succeeded, within 600 ms (`FailoverTest`).

**Stalls are not silence.** A leader counts heartbeat ticks and not time, and a follower whose timer
fires late waits one more interval before it stands. Heartbeat replies do not wait for the disk, so a
slow sync delays commits and deposes nobody.

**A full disk is not a failed sync.** Spill files share the log's disk. If `ENOSPC` stopped a member,
filling that disk would stop every member on it for good. A write that fails before its sync is
repeated; a failed sync is final.

**Zeroed, not recycled, segments.** A 200-byte write and `fdatasync` took a median of 0.23 to 0.31 ms in a
growing file, and 0.17 to 0.22 ms in one already filled with zeros, in five of six runs. In the sixth,
the zeroed file took 2.1 ms; the disk was shared. The log writes zeros only 64 KiB ahead, so an idle group
occupies 64 KiB and starts at once. Recycling would save those zeros, but needs a generation in every
record to tell old records from new; I did not build it.

A one-voter commit took 0.23 to 0.26 ms in the same runs, 1.1 to 1.6 times the bare sync. Five voters on
one disk took 0.52 to 0.55 ms. The campaign needs 120 commits a second and a group delivered over
170,000, so I stopped there.

## Runs of the Raft benchmark

`build/release/bin/raft_benchmark --voters N` commits 200-byte commands in one Raft group, over
loopback TCP and with all logs on one disk. These are the ranges of three runs on 16 cores of a shared,
busy 32-core AMD EPYC VM. A bare `fdatasync` took a median of 0.19 ms.

| Voters | Concurrent proposals | Commits per second | Median | 99th percentile |
| --- | --- | --- | --- | --- |
| 5 | 1 | 1,200 to 1,400 | 0.69 to 0.81 ms | 1.5 to 2.2 ms |
| 5 | 64 | 51,000 to 65,000 | 0.83 to 1.1 ms | 3.2 to 3.9 ms |
| 5 | 4,096 | 235,000 to 378,000 | 10 to 16 ms | 23 to 35 ms |
