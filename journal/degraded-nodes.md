# Slow leaders, degraded nodes and cut paths

## Problem

A shard's leader that was stopped for 35 ms of every 40 answered every heartbeat, so it kept its shards, and `status` named nothing. A subscriber whose path to one leader was cut got its events 5.5 s late.
On separate machines, the worst hand-off during a repair was between two nodes that led shards, while 136 nodes had no ranks.

## Who decides that a node is slow

| Option (by reasoning; the last was built) | Verdict |
| --- | --- |
| The leader resigns when followers answer over 150 ms late | A throttled leader delays each answer by at most 35 ms. It is kept for links, from the round trips of heartbeats, which cost no message. |
| Compare the lateness of heartbeat timers with the neighbors' | Nodes on one host wake at the same instant, so the last to be scheduled is late every time. Eight samples a second are also too few on a noisy host. |
| The scheduler's wait time from `/proc` | It misses SIGSTOP and swapping, and reading it is a filesystem call on a loop. |
| **Late timers only trigger a self-test, which the neighbors run at the same time** | Chosen. It counts stalls of over 12 ms, which an ordinary run queue rarely causes, and needs two failed tests. |

The result is one gossip record per node, not a field of the map: it must spread without the controller, whose leader may be the slow node. Raft is unchanged. Its leader already yields to the first
voter of the placement, so each member reorders that list from the records.

In `bench campaign --fault throttled-node` on a saturated machine, `status` named the node after 1.1 and 1.4 s, and never before. That misses the aim of one second: two late heartbeats and two tests take at least 0.75 s. A period that nearly divides the heartbeat
interval adds over a second, and one that divides it exactly may never trigger a test. A lower trigger would run self-tests all the time on a host with many nodes.
So a leader, whose stalls cost most, checks one more timer between two heartbeats, at a phase that advances by the golden ratio. In the simulator, 5 of 17 phases of the periods 41 and 125 ms
took over 2 s without it, as did seed 36 of the random test; with it, none of those and none of 400 seeds does. Other nodes keep the blind spot, and no further wake-up.

A congested link moves leaderships but is not reported as a fault, because a healthy consumer's link is full in every burst.

## Leaderships and ranks

With 86% of the nodes running ranks, half of the groups have no idle voter, so a preference alone is not enough. Flooding every node's flag would cost a thousand floods per stage, so only voters announce it, and
the controller samples 64 nodes for a replacement.

**Wrong guess.** With one flag, a stage's start passed two of five leaderships to voters whose own flag arrived milliseconds later. A leader's ranks now count 2 s after another voter's.

## A cut path during a long poll

Shortening the poll to 400 ms would multiply every subscription's requests by ten. Instead a node pings a leader only while none of its calls to it has been answered for 200 ms, once for all of them. Simulated, a long poll
behind a cut or a 2 s delay is answered within 0.5 s. Before, its first resend came after 4.8 s. With `--fault cut-from-leader` on a saturated machine, the worst hand-off fell from 3.5 and 2.2 s to 0.92 and 0.89 s in alternating runs, against a limit of 0.8 s; two other runs took 1.7 and 2.0 s.

## Slow and lossy links

A consumer's link at a tenth of its rate delayed hand-offs by 8.9 s, and `status` listed its paths after 5 s but never the node. A low receive rate alone proves nothing: the sources may be slow, waiting for their producers, or behind slow paths.

| Option | Verdict |
| --- | --- |
| Compare the probe with the highest rate that any node has seen | By reasoning: transfers within a host, or one fast zone, inflate that rate, and a stream of replies cannot reach it. It only triggers the test. |
| **Helpers pull from the same sources at the same time** | Chosen. A busy or paused source slows both sides. The tested node's figure includes its real transfers and the helper's does not, so every error favors the node. |
| Open the test's connections when it starts | By reasoning: behind a full 256 KiB queue at 1.25 MB/s, each of the handshakes' round trips takes 200 ms. An active node keeps them open. |
| One threshold of a half | It would degrade a working link at half the rate, whose member the group's weights can still use. |
| One threshold of a quarter | Built first. It found a slow link after 0.7 s, but 15% loss only after 5.9 s, because several connections together carry a third to a half of such a link. |
| A quarter, or a half if pings during the streams are late | 10.8 s for 15% loss in one run. The suspected causes: a lossy link passes a short stream in a burst, and each pass spends the test budget. |
| **A separate loss test, with pings and without streams** | Chosen. Pings cost nothing, so they need no budget. Retransmission counts cannot replace them, because a healthy incast has more of those. A late ping counts only on a link that is not full. |

Nodes that share an address never help each other, since their stream would measure the scheduler. That also rules out a false degradation in a space on one host's loopback interface.

**Wrong guess.** Asking the helpers for their rates is not enough for a link that was always slow: producers and idle nodes have never received anything. The exchange goes both ways, so idle helpers learn the rate from other nodes.

The simulator degraded a healthy node when all links became slow at once: its link was full of the streams that it served or measured for other nodes. Those now count toward its rate, and postpone its own test.
It also degraded a node behind two slow paths, whose third source a helper's stream had taken. So the first stage asks all three sources, with no such competition.

A slow link once passed as recovered: an idle token bucket adds a burst to a short stream, and two helpers that share its source show only half of their rate. A retest now runs alone first, and needs half of the helpers' rate, not a quarter.

At 400 kB/s, a full queue delays a helper's reply by 0.65 s, so the test waits up to 5 s for it while the link carries anything. That was the first guess at why one run of the process test never degraded the node.
Its log points elsewhere: the node was isolated for a moment, and its link then stayed quiet, as it does if the test's client fails over and cannot return from another network namespace.

A port that drops large packets fails the same test with no byte at all. The periodic probes needed 8 to 10 s to quarantine it, during which its member kept the versions that it could not finish; the self-test does so after 0.7 s.
The benchmark of that fault never finished: the analysis rank failed over from the quarantined node, took events through another one, and could not download them over the same port. A quarantined node now keeps its local clients.
Lowering the node's TCP segment size instead would keep it in use. That was not built.

The worst hand-off from the fault on, in seconds, in `benchmarks/uneven_campaigns.py` with a group assigner that avoids degraded nodes. The machine had a load average of 90 to 220 from other jobs. The five remaining consumers' links are 96% busy, so any delay lasts to the end of a run.

| Fault | Before | Each run | Degraded after | Named by `status` after |
| --- | --- | --- | --- | --- |
| Slow link | 8.9 | 1.4, 1.5, 1.6, 8.0, 8.4, and 16 in a run that was 11 s behind before the fault | 0.7 to 1.0 s | 1.0 to 1.9 s |
| 15% loss | 5.0 | 1.3, 1.6, 2.4, 2.6, 2.8 | 0.8 to 1.3 s | 0.9 to 2.1 s |
| Small packets | Never finished | 3.4, 3.6, 8.2 | 0.6 to 1.3 s | 1.2 to 1.5 s |
| Throttled node | | 1.6, 1.6, 3.1 | 0.9 to 1.0 s | 1.2 to 2.2 s |
| None | | 0.95, 0.92, and 5.2 in a run that fell behind from its third burst | Never | |

The cause of the 8 s runs with a slow link is not known: the node was degraded within a second in each. In the 8.2 s run with small packets, the self-test degraded the node but did not quarantine it, so its member kept its delivered versions until the periodic probes did.

## Recovery is a comparison too

A node became degraded by comparison with other nodes, and recovered only against a fixed level: 15% of stalls, or twice its link's former rate. If all hosts had become
busier, or all links slower, it stayed degraded although no other node was better. The link's retest did have a comparison, but that could never pass on a slow link: it abandoned its first stream, whose
uncounted rest filled the link for the whole measurement, which then read 0 bytes per second.

Both retests now also pass against the other nodes at the same time. The link's is the comparison that degraded it, with a threshold of three quarters instead of a quarter. With each source sending two other
streams, a link at a tenth of the rate still fails it. `ANodeRecoversOnceAllStallAlike` and `ALinkRecoversOnceTheOthersAreNoFaster` failed before.
