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

What remains is structural: committing while the replica is still in flight would break I1, and
syncing on the consensus thread would let a slow disk delay heartbeats. Neither is worth 0.1 ms.
