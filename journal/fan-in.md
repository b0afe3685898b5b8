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
a source with four, converge on three of each. These constants were reasoned, and not swept.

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

## Open

- Run `--readers 300 --link-rate 8MB` at the default failure timeout, which separates those two differences.
- A hand-off beside a broadcast loses 0.2 to 0.4 s at p99 on 25 MB/s links, which made it 1.61 times slower for 15 MB
  in one run. Four chunks in flight account for 0.16 s; the rest is probably a retransmission timeout of a small message
  that a full queue dropped. The next step is to cap the receive window of background connections.
- 6,000 polls a second slowed a lone put's p50 by 12% and its p99 by 1% in one run on the otherwise idle VM; 600 waiting
  clients did not slow it (0.99 at p50). On the loaded VM the p50 ratios were 1.33 and 0.77.
  A node could share one lookup among its clients.
- A lone reader uses one holder, and so is limited by that pair's path.

## The test network

Named namespaces outlive a crash and collide between users, so the harness holds unnamed ones by descriptor. It routes
instead of bridging: no ARP floods, and a partition is one policy rule, which can be one-way. A namespace belongs to a
thread, and the test fixture first started `init` from a helper thread that was still outside.
