# Moving chunks between nodes

**Problem.** Puts, gets, repair and relays all move large objects, often from a copy that is still being written, over
links from 25 MB/s to 40 GB/s. A failed source must be replaced in 400 ms, and a slow one must not be.
`send-path.md` covers the system calls; this entry covers the protocol. Figures are from 16 cores of a shared 32-core
AMD EPYC VM.

## One primitive

The receiver asks a source for chunks, and the source sends each when it is ready. A push for puts would save one
one-way trip, but needs its own flow control and recovery. With a pull, replacing a source is asking someone else for
the missing chunks. Both fan-in designs were later built on it with one addition, a list of chunk indexes.

- **A connection carries one object at a time**, and idle ones are pooled. Multiplexing would queue a 1 MB object
  behind megabytes of another in the socket buffer.
- **Streams take the next chunk from a shared counter**, so one on a busy core does less. The source chooses a
  connection's thread again whenever it becomes active, because pooled connections are reused in any combination.
- **Silence is judged per source.** A source that waits for its producer sends keepalives, every timeout counts from
  the last byte, and a stream reads once more after its timeout, in case this process was the one that paused.
- **A chunk has one writer.** A cancelled stream runs on another thread and may outlive the start of its replacement.
  Without a lock per chunk, it could write into a chunk that readers already see.

**A mistake.** Keepalives made waiting unbounded, on the assumption that a source is always ahead of its reader. A
cluster test hung: two former holders had each begun to fetch the version again, from each other. A read addressed to
a holder now refuses an incomplete copy.

## Wakeups on a slow link

With 300 nodes on 10 MB/s links, nodes used 5.3 CPU-seconds per GB and saturated the machine. A profile of a smaller
run had 40% under `epoll_wait` and 7% in copies: a stream woke for every packet. It now sets `SO_RCVLOWAT` to the next
256 KiB while it waits. `bench fan-in --readers 16 --size 80MB`, alternating, in node CPU-seconds per GB:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| A wakeup per packet | 2.07 | 2.30 | 2.26 |
| A wakeup per 256 KiB | 1.72 | 1.75 | 1.80 |

## Background traffic

A token bucket needs the link rate, which a node does not know, and packet priorities need the site's switches. The
gate counts bytes: while a foreground transfer is active in one direction, background chunks get a tenth of its bytes,
and otherwise everything. A background fetch has one stream and one requested chunk, because a chunk that has been
requested can no longer yield. So a hand-off pays 10%, plus the up to four chunks in flight when it starts, plus the
queueing of its own messages. The fixed part matters for small snapshots on slow links; `fan-in.md` has the figures.
Between virtual machines 2 ms apart, a 2 GB read was reported to run at 46 to 60 MB/s on links of 100 to 170 MB/s. A
round trip per chunk is one suspect, so objects over 512 MiB now have two chunks requested. That gain is not measured.

## Congestion control

Sockets use Reno, because BBR, this kernel's default, was known to be slower on loopback. The guess was that BBR's
shorter queues would pay off on a saturated slow link. They did not
(`bench fan-in --readers 24 --campaign-pairs 6 --size 120MB --period 1.5s`, only two alternating runs each):

| | Hand-off p50 | Hand-off p99 | Slowest read | Node CPU-s per GB |
| --- | --- | --- | --- | --- |
| Reno | 0.742, 0.736 s | 0.893, 0.868 s | 9.53, 9.62 s | 2.9, 3.3 |
| BBR | 0.756, 0.760 s | 0.902, 1.011 s | 9.91, 9.85 s | 3.6, 3.5 |

`ROSTRUM_HOST_CONGESTION_CONTROL=1` keeps the host's default. The choice has not been compared on a physical network.
