# Serving hundreds of simultaneous readers

**Problem.** 300 readers of one object take 150 transfers from each of its two holders. The goal is 1.5 T, where T is
the time of one transfer, also with slow and frozen readers. A binary tree halves the rate, because half the nodes
upload nothing. A chain uses every uplink, but runs at its slowest member's rate.

Unless stated otherwise, figures are from `rostrum bench fan-in` on 16 cores of a heavily loaded 32-core AMD EPYC VM.

## Two designs

**Striped trees** (`striped_relay.cc`). Chunk `i` travels down tree `i mod 4`, and each reader is an interior node of
one tree. A reader whose parent fails moves to its grandparent. There is no message per chunk, but the readers must
first agree on a list.

**A swarm** (`swarm_fetch.cc`, `piece_granter.cc`). A reader sends a peer the list of pieces that it needs, and the
peer grants the one that it has sent least often, or refuses. Two other swarms were rejected on paper. Announcing every
piece to every neighbour costs about ten messages per piece. Offers from sources with a free slot need a handshake to
decline, during which the slot is idle. The request with refusal takes 1.1 calls per piece in the steady state, because a
reader stays with its source. Three downloads per reader, at most four uploads per source, and a small chance of leaving
a source with four, converge on three of each. These constants were reasoned; the sweep below raised them.

Slowest read of `--readers 20 --size 100MB`, in T. The designs alternated; the three scenarios, which are bound by
their own links, ran side by side.

| Scenario | Swarm | Striped trees |
| --- | --- | --- |
| Equal links | 1.27, 1.25, 1.25 | 1.39, 1.33, 1.39 |
| One reader 10 times slower | 1.31, 1.23, 1.22 | 10.38, 10.44, and one run stopped by the time limit |
| One holder and one reader frozen | 1.34, 1.38, 1.28 | 1.71, 1.81, 1.71 |
| Node CPU-seconds per GB, equal links | 2.05, 2.32, 2.16 | 1.67, 1.52, 1.41 |
| Copies from a holder, equal links | 1.03 to 1.07 | 0.50 |

The trees were expected to win on equal links. They lose even there: at this size, the wait for a stable list and a
chunk time per level and child cost more than the swarm's random search. They do use 30% less CPU. The trees have no
rule for leaving a slow parent; with one, they would become a swarm. **The swarm is the default.**

## What went wrong

- **The first run with 300 nodes took 1.90 T** (100 MB at 10 MB/s), with the cores saturated by a wakeup per packet.
  `bulk-transfer.md` has the fix.
- **The next did not finish in 4 T.** A trace showed that about thirty fetches were cancelled and restarted elsewhere,
  as happens when a client leaves a starved node. Those clients downloaded straight from the holders, as foreground
  traffic. The swarm's pieces, being background, became slow, and the straggler rule abandoned every one of them, so no
  new piece entered the swarm. Each rule was sensible alone. Three changes followed, and were measured only together:
  a holder's piece is never abandoned; a direct read does not outrank the broadcast of the same object; and a remote
  client reads a popular object through its own node.
- **That kept the swarm moving, but it still did not finish**, through hundreds of failovers. Each one discarded a
  partial copy that others were relaying from. A node now finishes a read after its client has left. The final runs
  also raised `failure_timeout` to 16 s, so the gain of this change alone is unknown.
- **Late readers took over two copies from each holder** in the simulator. A budget of 1.5 copies ignored the direct
  fetches before the swarm formed, and lowering it to 1 did not help: the holder forgot its counts after 2 s without a
  request. It now releases the copy after 2 s, and keeps the counts for 16 s.
- **The trees deadlocked when both holders failed.** A fetch waited for all of its stripes, while each stripe's root
  waited for another stripe. The first failure now ends the fetch. The swarm cannot have this fault, because nobody is
  granted a piece that its source lacks.

## 300 readers at the default failure timeout

The expectation was that a 32-core VM with no other work would meet 1.5 T with the defaults: 200 MB, 25 MB/s and a
failure timeout of 4 s. No run did.

| Options | Result |
| --- | --- |
| `--readers 300`, run 1 | Read p50 13.3 s, p99 21.7 s, slowest 28 s (3.50 T); 2.47 copies from a holder; 97 s in all |
| The same, runs 2 and 3 | Stopped by command timeouts of 100 and 74 s, without figures |
| `--readers 300 --frozen-percent 5` | Stopped by a command timeout of 90 s, without figures |

The method had two faults. The command timeouts were too short for a run that spends 69 s outside its reads, so they
do not distinguish a slow start from a stuck broadcast. And the shared host was short of CPU: in the three rounds the
VM's cores ran for 1,993, 844 and 658 s, and waited for 1,461, 1,243 and 380 s. At the measured 4.0 node CPU-seconds
per GB, 300 links of 25 MB/s need 30 cores. CPU saturation is thus the likely cause, but was not confirmed, and
failovers were not counted. The run that took 1.31 T differs in both link rate (8 MB/s) and failure timeout (16 s).

## Why it collapsed

**The machine was not the limit.** `shaped_tcp_benchmark` carries the same 300 x 200 MB in 1.03 T at 2.1 CPU-seconds
per GB, which is half of the 32 cores.

**Nor was an even shortage of CPU**, which was the guess. 48 readers of 80 MB on 2 cores took 1.92 T with the old code,
and a holder sent 1.1 copies. What a busy host does to a VM is uneven: it stops some cores for a long time.
`--stalled-percent` imitates that by pausing some nodes for 1 s, and reproduced both symptoms on an idle set of cores.

| `--readers 32 --size 120MB --stalled-percent 30`, one run each | Slowest read | Copies from a holder | Copies sent per reader |
| --- | --- | --- | --- |
| A read stays on the node that it failed over to | 3.37 T | 2.00 | 1.32 |
| **It returns to its own node** | 1.45 T | 1.04 | 1.00 |

A client left its node after 400 ms, waited for another node to get the object, and downloaded it from there, although
its own node had it by then. The client only looked for its own node between calls. It now also does so during a get or
a download, and starts again there. After a real restart of the node, that can waste one partial download.

Further changes close the other paths to the holders. They have deterministic tests, and were not timed one by one.

- A client does not leave a local node whose session thread is runnable, for up to the failure timeout. Before this
  and the return, 25 clients on each of 12 nodes took 5.6 T at a load average of 130.
- A reader whose tracker did not answer assumed that it was alone, and fetched everything from the holders. But a tracker
  is slow exactly when 300 readers connect to it. Such a reader now asks for pieces, which the holders limit.
- A fetch gave up, and discarded its pieces, 0.8 s after its last piece if the holders were silent. It now waits 2.4 s.

With the return, the last two of these, and the receive window of `background-traffic.md`,
300 readers took 1.49 T, 1.46 T with slow readers and 1.44 T with frozen ones.

## Pieces at a time

That left no margin. A trace of 64 readers showed 2.5 of three downloads active: a reader spends the rest asking for
grants, through queues that its own traffic fills. One run each, 64 readers:

| Downloads / most uploads | No receive window | 10 ms window | 20 ms window |
| --- | --- | --- | --- |
| 3 / 4 | 1.25 T | 1.36 T | |
| 3 / 5 | | 1.38 T | |
| 4 / 5 | | 1.31 T | 1.18 T |
| **5 / 6** | **1.15 T** | 1.28 T | |
| 6 / 7 | | | 1.15 T |

More downloads were expected to delay the start, because each piece takes longer to reach its next hop. The first
piece arrived after about 0.4 s in every variant. They do cost 12% more CPU, and delay hand-offs on the same node:
`background-traffic.md` has that, and the window.

## CPU per byte

In a profile of 75 readers on 8 cores, interrupts took almost half of the busy time, mostly for the emulated links, and
copies and checksums 6%. No other function stood out: a piece caused about fifteen wakeups, each with cold caches. Node
CPU-seconds per GB for `--readers 32 --size 120MB`, side by side:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before | 3.51 | 3.38 | 3.45 |
| The reader wakes once per background chunk, not per 256 KiB | 3.09 | 2.92 | 3.03 |
| And the source sets no idle timer after it | 2.97 | 2.84 | 2.92 |

Larger packets (`tcp_min_tso_segs=7`) changed nothing for plain TCP.

With five pieces and these savings, 300 readers took 1.42 T. That is much less gain than at 64 readers, probably
because the nodes then keep about 20 of the 32 cores busy; the run was not traced. On 10 cores they took 2.36 T, and a
holder still sent 1.09 copies.

## A lone reader

On separate machines, a lone reader got 30 to 60 MB/s from its one holder. It now takes chunks from all holders through one
queue (`holder_fetch.cc`). Giving each holder half would run at twice the slower one's rate. Fetching from both ends
needs no shared queue, but sends every stream's window twice where they meet.

The other suspect was the request window. This kernel has no netem, so a small program delayed packets between two TUN
devices (MTU 60,000). MB/s for `rostrum get` of 400 MB, one run each:

| Round trip | One holder, 1 thread | Both, 1 thread | Both, 4 threads | One plain TCP stream |
| --- | --- | --- | --- | --- |
| 2 ms | 604 | 916 | 691 | 1,227 |
| 10 ms | 148 | 295 | 498 | 314 |

So the round trip does not explain 60 MB/s, and the window stays at 2 MiB per stream.

## The test network

Named namespaces outlive a crash and collide between users, so the harness holds unnamed ones by descriptor. It routes
instead of bridging: no ARP floods, and a partition is one policy rule, which can be one-way. A namespace belongs to a
thread, and the test fixture first started `init` from a helper thread that was still outside.

## A slow reader outlives its relays

The disk probe shifted the simulator's random numbers, and the test with two tenfold slower readers failed. Over
30 seeds they needed 11.5 to 15.0 transfer times, where their links allow 10, and 6 seeds exceeded the limit of 13.
I first blamed the backoff from slow sources. A trace showed that the fast relays had stopped supplying pieces, and that
the reader then waited four of its own long piece times before each request to a holder. It now waits only
the silence timeout if every known reader has said that it has no needed piece: 10.9 to 11.5, with the fast readers unchanged.

## Runs of the fan-in benchmark

These runs preceded the data path of 0.4.

`rostrum bench fan-in` with default settings and the options shown. T is the object's size divided by the link rate:
200 MB at 25 MB/s, or 8 s. Each figure is one run. [Many readers of one object](../docs/fan-in.md) describes the mechanism.

300 readers, on a 32-core AMD EPYC VM that ran nothing else:

| Options besides `--readers 300` | Slowest read | Target | Most copies from a holder (target: 2) |
| --- | --- | --- | --- |
| None | 1.42 T | 1.5 T | 1.02 |
| `--slow-percent 5` | 1.47 T | 1.75 T | 1.11 |
| `--frozen-percent 5` | 1.34 T | 2 T + 1 s | 1.00 |
| `--stalled-percent 10` | 1.45 T | | 1.03 |
| None, overloaded: on 10 of the cores | 2.36 T | | 1.09 |
| None, overloaded: on another VM, at a load average over 300 | 1.80 T | | 1.02 |

The nodes use 3.3 CPU-seconds per delivered GB. Plain TCP through the same emulated links (`shaped_tcp_benchmark`)
takes 1.03 T and 2.1 CPU-seconds per GB, so the first row needs most of the machine.

Fewer readers, with three to seven cases running side by side on 16 cores of a shared VM of that kind:

| Options | Slowest read | Target | Most copies from a holder |
| --- | --- | --- | --- |
| `--readers 1` | 1.01, 1.01, 1.01 T | 1.1 T | 0.52 |
| `--readers 16` | 1.09, 1.08, 1.09 T | 1.5 T | 1.00 |
| `--readers 64` | 1.32, 1.29 T | 1.5 T | 1.04 |
| `--readers 64 --slow-percent 5` | 1.31, 1.27 T | 1.75 T | 1.02 |
| `--readers 64 --frozen-percent 5` | 1.32, 1.27 T | 2 T + 1 s | 1.02 |
| `--readers-per-node 16` (each node receives 1.00 copies) | 1.14, 1.15, 1.15 T | | 0.97 |
| `--subscribe` | 1.10, 1.10, 1.09 T | | 0.97 |
| `--arrival-spread 5s` | 1.16, 1.25, 1.17 T | | 1.18 |
| `--from-disk` | 1.11, 1.09, 1.11 T | | 1.04 |
| `--supersede` | 1.09, 1.09, 1.10 T | | 0.96 |

| Other work | Options | Loaded / alone | Target |
| --- | --- | --- | --- |
| 15 MB hand-off, p99 (0.61 s alone; the idle VM) | `--readers 64 --campaign-pairs 12` | 1.32, 1.29, 1.29 | 1.5 |
| 1 KiB put, p50 / p99 | `--size 8MB --pollers 600` (waiting) | 1.02 / 0.96 | no slowdown |
| 1 KiB put, p50 / p99 | The same with `--poll-interval 100ms` | 1.02 / 1.13, 1.05 / 1.29 | no slowdown |
| The same put in an unrelated space, during those two runs | `--pollers 1` instead | 1.04 / 0.94, 1.05 / 1.19 | |

The last row is a control. At p50, 6,000 polls a second slow their own shard no more than anything else on the machine.
At p99, a cost of 10 to 20% remains possible. Nodes that also run the campaign receive the broadcast after 1.8 T.
