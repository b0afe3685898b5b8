# The latency of a small hand-off

[handoff-speed](handoff-speed.md) gives the machine and the method. The aim was at most 1.5 times
Valkey with a replica at 4 KiB, and less than Valkey at 1 MB. Three runs of three rounds, medians in ms:

| Run | 4 KiB: Rostrum / Valkey | 1 MB: Rostrum / Valkey |
| --- | --- | --- |
| First | 1.13 / 0.63 | 2.17 / 2.14 |
| Second | 1.19 / 0.60 | 2.33 / 1.80 |
| Final | 1.15 / 0.84 | 2.19 / 2.32 |

Only the final run meets the aim, and only because Valkey was slower in it. Rostrum's time is the
baseline's.

## Where the time goes

The guess was the log sync. It takes only 0.2 ms. A scheduler trace shows a chain of about a dozen
wakeups: producer, its node, the replica's node, back, the shard leader, a follower, its log thread,
the disk, back through both to the leader, the consumer's node, and the consumer. Each thread runs
for 20 to 150 microseconds with cold caches. A 1 MB object adds a reservation round trip and both
transfer threads. The profile is flat: half of the node's time is in system calls.

## What was tried

| Option | Result |
| --- | --- |
| `O_DIRECT` for the log, with or without `O_DSYNC` | 204 against 227 microseconds per sync in a microbenchmark. Not built. |
| Event loops poll for 200 microseconds after an event | 4 KiB: 1.59 ms (1.52 to 1.72) against 1.19, at twice the CPU time |
| The same for 1,000 microseconds | 1.31 ms (1.21 to 1.41), at five times the CPU time |
| 1 MB as one chunk | 2.37 ms (2.15 to 2.48) against 2.33 (2.23 to 2.54) |
| 1 MB with `send` | 2.37 ms (2.35 to 2.45) |

Polling was expected to win. In traces the kernel often put a woken thread on its waker's core, where
it would wait for the polling to end.

## A second attempt

These runs used 16 cores of a shared 32-core VM with a load average of 30 to 480, whose disk other
clusters were syncing too. Rounds of one binary differed by up to a factor of two, which is more
than any single change gained.

A trace of scheduler events and system calls (`perf record -e sched:sched_switch -e
sched:sched_waking -e raw_syscalls:sys_enter`) divided one 4 KiB hand-off as follows, in microseconds:

| Stage | Ends at | Wakeups |
| --- | ---: | ---: |
| Python and the client, until the request is sent | 118 | |
| The producer's node stores its copy | 296 | 1 |
| The replica's node stores and claims its copy | 421 | 1 |
| The producer's node sends the commit | 510 | 1 |
| The leader appends it | 705 | 1 |
| A follower passes it to its log thread | 961 | 2 |
| The write and the flush | 1,435 | 2 |
| The follower replies | 1,508 | 1 |
| The leader applies the entry and sends the event | 1,735 | 1 |
| The consumer's node opens the object | 1,937 | 1 |
| The consumer verifies and wraps it | before 2,362 | 1 |

Waking an idle virtual core took 40 to 120 microseconds, and 10 to 25 in the waker. The floor is the
sync and six messages (client, replica, leader, follower and back, consumer's node) plus the reply to
the consumer. The design has one message more, and three hand-overs between threads.

Medians in ms, with the range of the rounds:

| Change | Logs on | With | Without | Decision |
| --- | --- | --- | --- | --- |
| Appends go at once only to a majority | disk | 1.62 (1.08 to 2.56) | 1.95 (1.27 to 2.05) | Kept, for its [put rate](small-put-rate.md) |
| | tmpfs | 1.20 (1.15 to 1.36) | 1.12 (0.95 to 1.18) | |
| The log thread runs the sleeping consensus loop | tmpfs | 1.20 (1.15 to 1.36) | 1.23 (0.96 to 1.28) | Kept: within the noise, but the trace has one wakeup fewer |
| The data thread runs the sleeping consensus loop, and a transfer thread the data loop | tmpfs | 1.10 (1.07 to 1.15) | 1.11 (1.04 to 1.30) | Removed |
| The same, 1 MB | tmpfs | 2.10 (2.05 to 2.23) | 1.81 (1.71 to 2.07) | |
| Polling for 500 microseconds, now with `sched_yield` | disk | 1.96 (1.69 to 3.25) | 2.25 (1.74 to 2.45) | Off: 2.4 times the CPU time |
| The same, 1 MB | disk | 2.43 (2.27 to 2.85) | 2.94 (2.30 to 3.18) | |
| Everything kept, here and for the put rate | tmpfs | 1.20 (1.15 to 1.36) | 1.42 (1.11 to 1.53) | Valkey: 0.95 |
| | disk | 1.62 (1.08 to 2.56) | 1.88 (1.28 to 2.31) | Valkey: 1.25 |
| | disk, later | 2.25 (1.74 to 2.45) | 2.18 (2.01 to 2.63) | Valkey: 1.25 |
| The same, 1 MB | disk, later | 2.94 (2.30 to 3.18) | 2.88 (2.59 to 3.16) | Valkey: 2.79 |

Two reorderings were not measured alone. Replies leave before other output, because the consumer's
node renewed its long poll 38 microseconds before it answered its client. A follower does not apply
a partial batch while the leader waits for its sync.

Deferred appends have a price: a commit waits for the chosen followers, not for the fastest ones.
That shows on tmpfs. On a disk, the saved syncs make up for it. They have not been measured between
separate machines.

The sync itself did not improve. Medians of 300 alternating calls on the busy disk, in microseconds:
a buffered write and `fdatasync` 501, `O_DIRECT` and `fdatasync` 494, `O_DIRECT | O_DSYNC` 500, the
same with 512 bytes 558, and through Linux AIO 544, of which the submission took 53.

The wrong guess was that hand-overs between threads were the cheap part to remove. Each is about 4%
of the time, and a borrowed thread probably loses part of that to its cold caches.

On an idle Zen 3 machine, the final build took 1.02, 1.28 and 1.11 ms for 4 KiB against Valkey's 0.62,
0.64 and 0.68, and 2.01, 2.42 and 2.26 ms for 1 MB against 2.25, 2.40 and 2.11. Both aims are still
missed, and the times are within the noise of those at the top of this page. Back-to-back calls on five
nodes did not change either: stat took 0.37 to 0.39 ms against 0.33 to 0.42 before, and ack 1.1 to
1.2 ms against 1.0 to 1.6.

A lone five-voter commit in `raft_benchmark` took 0.69 to 0.81 ms, where an earlier run under another
load had 0.52 to 0.55. Those runs did not alternate, so deferred appends may or may not be the cause.
In alternating runs on five nodes, an ack took 1.11 to 1.21 ms with them and 1.12 to 1.38 without.

## A third attempt

The earlier comparisons could not resolve 4%, because whole rounds alternated. This time one three-node
space per variant ran at once, and the variants took turns in random order, five hand-offs each. Identical
builds then differed by at most 2.6%, although the machine's load average was about 100 and the medians
were 2.2 to 4.5 ms.

Each figure is one run's median, relative to the unchanged build in that run. The shard's leader was on the
producer's node.

| Change | 4 KiB | 1 MB | Decision |
| --- | --- | --- | --- |
| A: wake the log thread and other planes only after the sockets are flushed | 1.00 | 1.00 | Kept for the planes, because B needs it |
| B: the data thread runs the sleeping consensus loop for a lone request | 0.97 | 1.01 | **Kept.** It helps only a producer on the leader's node. |
| A and B | 0.93, 0.95 | 0.98, 0.98 | |
| A, and C: an idle consensus thread syncs the log itself, while a standby thread watches its epoll descriptor | 0.97 | 0.98 | Removed: about 2%, for a further thread and a second way to run every loop |
| A, B and C | 0.97 | 0.96 | |
| A, B, and D: a subscriber verifies objects from 512 KiB during their commit, and Python caches the dtype | 0.97, 0.95 | 0.96, 0.96 | Removed: about 2% at 1 MB, for two more requests per object and waiting subscriber |
| A to D | 0.93, 0.94 | 0.95, 0.94 | |
| Each node bound to one core, with no change to the code | 0.88 | 0.85 | An estimate of what all hand-overs inside a node cost |

So the second attempt was wrong to conclude that B gains nothing, but right that hand-overs are not the way to the
aim: all of them together are about the 12% that separate 1.7 times Valkey from 1.5.

## The floor

In two traced 4 KiB hand-offs of 1.7 and 1.8 ms, the follower's sync took 0.26 and 0.37 ms, the producer's library 0.05 and
0.06, and the consumer's 0.14 and 0.18. The other 1.2 ms were eight messages and two hand-overs, about 0.12 ms each: 20 to 65
microseconds in `sendmsg`, 30 to 90 for an idle virtual core to wake, and 20 to 70 of code with cold caches. Valkey's whole
hand-off took 0.9 to 1.15 ms in that run, untraced. It syncs nothing.

## What remains

- The replica's holder could send the commit itself, which saves one message of the eight, or about 6%. The leader would
  have to merge it with the coordinator's own request, and every such put would have an unknown outcome from the moment that it
  is sent to the holder.
- Logging the record while the replica is in flight would save two messages at 4 KiB, and 0.6 ms at 1 MB, which is the only
  change large enough for both aims. It breaks I1: a new leader would find a record whose replica may never have arrived, and
  could not tell it from an acknowledged version whose holder has failed since.
- At 1 MB, the first byte leaves 0.2 ms after the client has written the last, because the target pulls. The source could push.

## Beside SST in 0.4

The targets were 2.5 times SST's time at 4 KiB and 1.3 times at 1 MB. On the idle Zen 3, three alternating rounds of `python -m handoff` gave 1.08 ms against 0.32 (3.4 times), and 2.29 against 0.87 (2.6 times). Raw TCP took 0.05 and 0.27.

To bound what the log's sync costs, `fdatasync` was replaced by an empty function in one of several spaces that took turns: 4 KiB then took 0.75 of the time, and 1 MB 0.87. So even a directory that syncs nothing would be at 2.5 and 2.3 times SST's.
At 1 MB the target is 1.13 ms, which is the 4 KiB hand-off plus 0.05, while the transfer alone takes 0.27, and I1 puts it before the commit. That sum, 1.3 ms or 1.5 times SST's, is the roofline of this design without the producer's copy and the consumer's checksum.
Polling for 300 µs gained 5% at 1 MB and nothing measurable at 4 KiB, for twice the CPU time.
