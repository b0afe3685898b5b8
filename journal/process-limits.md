# Signals and limits that end every node at once

Every node of a job has the same limits and gets the same signals, so whatever ends one ends all. Timings here are from a
32-core machine with a load average of 60 to 80.

## Signals

Slurm sends SIGTERM twice at a time limit, and the second one skipped the flush. Ignoring repeats for a second would have fixed
that input only, so no signal skips it now. Reading the code found two more exits without a flush: a failure request, and a
`down` whose stop request arrived during a signal's flush and was taken for its end.

Fault signals are blocked too. The kernel overrides the mask for a real fault, so this intercepts only `scancel --signal=ABRT`.

## Descriptors

| Option | Verdict |
| --- | --- |
| Count descriptors by use | Every owner of a socket would need a guard object. |
| Keep spare descriptors, and close one before each `open` | Another thread's `accept` can take it. |
| Renumber each socket with `F_DUPFD` above a minimum for its use | Chosen. Files keep the low numbers, and the kernel counts. It costs two system calls per connection. |

Wrong guess: that priorities would be enough. With 40 nodes and a limit of 160, the leader's idle outgoing links, which have the
highest priority, filled the table until their 60 s expiry. `init` took 90 s, and displacing the oldest incoming connection kept
cutting heartbeats. Idle links now close within 0.5 s of a shortage, and displacement skips active connections. 150 nodes with a
limit of 396 start in 4.6 s.

A client beyond the limit is accepted and refused at its ping, not at `accept`. It so gets the reason, and `status` and `down`
still connect.

## Threads

Starting each pool's first thread in its constructor failed on reading: Raft creates pools when a node becomes a voter, which is
just when the application may hold every thread. Pools that cannot start any share one spare thread instead.

## Memory

Three nodes in 1 GB cgroups were killed by 10-byte objects. With a quarter of the memory beyond the arena for copies and a quarter for
shards, puts get backpressure at 338,000 versions, at a peak of 537 to 554 MB. Admission by the measured resident set would use more of the
limit, but jemalloc returns memory late, and a shard's replicas must agree on each refusal. The budget is therefore part of the map update.

When the application exceeds the limit, the arena made the node the largest process.

| Option | Verdict |
| --- | --- |
| Lower the node's `oom_score_adj` | Needs a privilege. |
| Raise it in clients | Chosen, but ranks that never connect keep theirs. 500 rather than 1000, so that a process with over half of the memory still dies first. |
| Never keep the arena mapped | A page fault per page of every transfer, without huge pages. Not measured. |
| Unmap it while the headroom is below its size | Chosen as well. It polls, so a very fast allocation in a small cgroup can outrun it. |

## The log

spdlog's asynchronous logger drops its oldest messages when the writer blocks. Its rotating sink had to go, since it writes to a null
file after a failed reopen. Without an inode, the file is now truncated instead. With the directory frozen for 60 s and a
leader killed, the slowest hand-off fell from 59.8 s to 0.18 s. An idle node now has 12 threads instead of 5, and locking its code
in memory adds shared pages to its resident set.

`LoopStep` reads the coarse clock twice per callback, and `getrusage` once per tick. Wall time alone would report every descheduled
thread on a busy host, so a step counts only if it used the CPU or slept voluntarily.

## A deleted space directory

A missing directory is also what an unmounted filesystem looks like, and that must not stop a space. Holding the token open and watching
its link count would make `rm -rf` fail on NFS. A node compares the device of the nearest existing ancestor instead. It flushes rather
than discards, since `mv` looks the same as `rm`.
