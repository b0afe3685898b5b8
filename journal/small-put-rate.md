# The rate of small puts

`rostrum bench put-rate` gave 74,000 to 85,000 puts a second on an idle machine, and the aim is
200,000. With 8 nodes, each plane has 8 threads, so the aim allows 40 microseconds per put on the data
plane, and 40 on the consensus plane for all five voters together. The 20 voters of 4 shards do not
divide evenly over 8 nodes, so the real allowance for consensus is nearer 30.

Unless stated otherwise, the runs below took 2 or 3 s on 16 cores of a shared 32-core VM under heavy
load. Most had their logs on tmpfs, to separate CPU time from a disk that others were using.

## The profile

Microseconds of CPU time per put, by thread, from `perf record`. One run per row, on tmpfs:

| Build | Puts per second | Data | Consensus | Log | Client |
| --- | ---: | ---: | ---: | ---: | ---: |
| At the start | 50,000 | 95 | 92 | 8 | 27 |
| Deferred appends, timers and resumptions without allocations, faster varints | 55,800 | 85 | 80 | 9 | 24 |
| and glibc with `tcache_count=2000` | 53,100 | 87 | 82 | 10 | 31 |
| or glibc with huge pages | 54,100 | 91 | 85 | 9 | 27 |
| or mimalloc 2.0 | 68,600 | 73 | 74 | 9 | 25 |
| or mimalloc with huge pages | 69,000 | 73 | 73 | 8 | 26 |
| or jemalloc with huge pages | 63,000 | 74 | 75 | 9 | 24 |
| or **jemalloc 5.3** | 74,100 | 67 | 65 | 8 | 21 |

An earlier comparison had mimalloc ahead of jemalloc (56,000, 51,000, and 47,800 with glibc), so the
two are not distinguishable here. With jemalloc, 100 idle nodes use a median of 13.6 MB each beyond
the arena, where an earlier run with glibc had 11.8 MB. Only the executable links it. The benchmark's
clients run in that executable, so an application's clients keep their own allocator's cost.

The guess that TLB misses dominate in a virtual machine was wrong: huge pages gained nothing.

## Other changes

| Change | Result |
| --- | --- |
| Appends go at once only to a majority, and to the others after 1 ms | On disk, alternating: 59,500, 59,400 and 54,000 against 52,700, 47,700 and 52,900 |
| Drop requests wait 5 ms for a batch; the log preallocates 64 writes ahead; the client checks waiting puts every 5 ms instead of at each reply | Not measured alone. Together, no change beyond the noise on tmpfs: 68 on the data plane and 66 on consensus. The shard's indexes were also replaced between those runs. |
| Decode a batch of 64 entries, and look up their names, objects and put ids in separate short loops before applying them | 68.2 and 62.6 on consensus against 66.5 and 63.9. Removed. Boost's hash tables offer no prefetch of a slot, and whole lookups apparently overlap too little. |

All changes together, alternating on all 32 cores and the shared disk: 59,000, 63,800 and 63,200
against 57,700, 51,700 and 47,500, or 1.02 to 1.33 times. The idle machine was not measured again.

## The limit

With all 32 cores and tmpfs, the benchmark used 13.5 cores at 75,000 puts a second, and the four
busiest threads were consensus threads, at 74% to 86%. About half of a consensus thread's time goes
to applying entries: five voters each spend 6 microseconds, spread evenly over about 20 lookups that
look like cache misses (this VM has no performance counters). A quarter is in the kernel. On the data
plane a third is in the kernel, and no function of ours has more than 4%. On the shared disk, the same
build gave 54,500.

So tuning does not reach 200,000; it needs less work per put, or more threads:

- One consensus loop per shard, since most cores are idle.
- One coordination, message and log entry for a batch of puts, which shares the coroutine frames and
  the sends.

## Pipelined commits of one name

A node sent a client's next commit to a name only after the reply to the previous one. Since the shard
[checks each put's predecessor](put-decisions.md), an inline put waits only until the previous commit has been sent. If that
one fails or is overtaken, the client repeats the later puts one by one. Larger puts stayed serial, because repeating them
costs a copy, until the node learned to [repeat only their commit](every-operation.md#counts-and-sizes-that-nobody-had-tuned-to).

Alternating runs of 1.5 s on all 32 cores, with a load average above 100:

| Load | Serial | Pipelined |
| --- | --- | --- |
| One client and one name, logs on disk | 846, 698, 648 | 23,300, 14,300, 22,600 |
| The default, logs on disk | 59,400, 62,000 | 66,000, 58,400 |
| The default, logs on tmpfs; the second column also batches the messages between a node's planes | 67,700, 66,600, 66,900 | 72,700, 72,600, 59,800 |

The guess was that the busiest names stalled each client's window in the default load too. They do not: its rate is
unchanged within the noise. Keeping the log threads out of the consensus loop, to spare the state's cache lines, gained
nothing either (66,800 and 29,900 against 66,000 and 66,800).

At 67,000 puts a second on 64 names per client and tmpfs, a put took 72 microseconds on the data plane, 65 on consensus, 10 in the log
threads and 31 in the client. The eight data threads were about 60% busy, and the busiest consensus thread 72%. **Eight data threads at 72
microseconds allow 111,000 puts a second**, so a consensus loop per shard cannot reach the aim, and was not built. No function
of ours has more than 3% of that time. What is left is to coordinate a batch of puts as one: one copy, one claim and one log entry.

## Many writers of one name

300 clients with 128 outstanding puts each were reported to reach a third of the rate of 9 clients on one name. `put_rate_benchmark` did not
reproduce that on release 0.4, with three nodes, 100-byte objects and `keep_last=4` on a loaded machine:

| Clients | Puts per second, in runs of 4, 10 and 10 s | p99 |
| --- | --- | --- |
| 9 | 24,100, 20,000, 22,300 | 0.11 to 0.13 s |
| 300 | 29,500, 21,100, 19,600 | 2.0 to 3.5 s |

Nothing was changed for it, and I did not run the same program on release 0.3, so the earlier figure is unexplained. The latency is that of the
38,400 outstanding puts.

On an idle 32-core Zen 3 the gap does show. It follows the number of outstanding puts, not the name: 300 clients reached 37,000 a second on one name and on 10,000, where 9 reached 50,000.
Each waiting put ran two backoff timers for the failure detector, which woke about nine times each. A watch now sleeps through the checks that the current probes cover, and the timers' heap has four children per node.
Together they halved the heap's share of the nodes' CPU time, from 7.2% to 3.9%; they were not timed separately. Three alternating runs of 4 s, in thousand puts a second:

| | 9 clients | 300 clients | Ratio of the medians |
| --- | --- | --- | --- |
| Before | 60.0, 59.5, 56.2 | 44.8, 38.6, 42.3 | 0.71 |
| After | 55.2, 57.6, 63.5 | 46.3, 43.5, 45.3 | 0.79 (0.71 to 0.84 by round; the target is 0.8) |

A later run on such a machine, with a new space for each pair of runs, did not repeat that ratio:

| Commit | 9 clients | 300 clients | Ratio by round |
| --- | --- | --- | --- |
| 5d4f747b | 60.2, 60.4, 63.0 | 44.1, 35.1, 39.0 | 0.73, 0.58, 0.62 |
| 1608618b | 76.4, 66.0, 59.4 | 40.5, 40.4, 34.0 | 0.53, 0.61, 0.57 |

Under load, a profile with 300 clients still has more time in the timers' heap (4.1% against 0.7%) and in the tasks that they wake, and is otherwise flat. Nothing was changed for it.
