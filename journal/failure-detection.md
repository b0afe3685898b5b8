# Failure detection without the controller

## Problem

The budget for a silent failure is one second, of which suspicion may take 400 ms. The starting
design had observers report to the controller. But the failed node may lead the controller; then
suspicion would wait for an election, a commit and a flood. And an idle node may use 0.5% of a core,
whatever the size of the space.

## Options

| Option | Verdict |
| --- | --- |
| Heartbeats to the controller | 80,000 messages a second at 10,000 nodes. Not built. |
| Random probes, as in SWIM | Each probe needs a new authenticated TCP connection, and the time to the first probe of a failed node has a geometric tail. The target is a maximum. Not built. |
| One-way heartbeats to 3 observers | A node that can send but not receive looks healthy, and reports its own subjects. Not built. |
| Observers publish and retract their own reports | After a one-way partition each side holds stale reports about the other, and nothing says which to believe. Not built. |
| Symmetric links; reports flooded; the subject refutes | Chosen. A refutation proves both directions: the subject heard the report, and we heard the answer. |

The controller only turns an old suspicion into a death, after a probe of its own.

## One report or two

Simulated: 100 whole nodes; detection over 50 seeds; false suspicions as one node saw them in 300 s,
with each message lost independently.

| Suspect after | All nodes suspect: median, worst | False suspicions at 2%, 5%, 10% loss |
| --- | --- | --- |
| One report | 341 ms, 400 ms | 3, 75, 629 |
| Two reports, or one that stands for 400 ms | 351 ms, 410 ms | 0, 0, 0 |

I expected the second report to cost up to a heartbeat interval. It costs one batching interval,
because a node sends to all neighbors at once, so their timers expire together. Neither rule caused
a false death. Ten milliseconds are no trade-off, so the first rule, a one-line change in
`GossipState::FillSnapshot`, has no switch.

## Batching floods

A silent rack of 40 among 1,000 simulated nodes caused 116,153 additional messages without batching,
and 24,319 when changes after the first are held for 10 ms. For a single failure it costs 11 ms.

## Idle cost

The first run with 1,000 processes gave a median of 0.20% of a core and a maximum of 0.39%, and I
took the target as met. A later run at 100 nodes had a shard leader at 0.51%. Its control thread woke
41 times a second for 0.25%, and its consensus thread 41 times for 0.23%. `strace` showed no
superfluous calls: the cost is about 60 µs per wake-up on this virtual machine, not per message.

So heartbeats are now sent at multiples of their interval in wall-clock time. Alternating runs, in
percent of a core, median and maximum over the nodes:

| Nodes | Free-running | Aligned |
| --- | --- | --- |
| 100 | 0.220 / 0.496, 0.219 / 0.503, 0.227 / 0.481 | 0.143 / 0.413, 0.123 / 0.377, 0.136 / 0.378 |
| 1,000 | 0.237 / 0.436, 0.230 / 0.441 | 0.129 / 0.353, 0.130 / 0.401 |

All these processes share one clock. On separate hosts the gain depends on how well their clocks
agree, which I have not measured; without agreement the cost is that of the left column. Detection
does not depend on it.

## Overload

Six nodes, six spinning processes and two synced disk writers were confined to two cores for 300 s,
once on 5 MB/s links (6.2 GB sent) and once unshaped (39.6 GB). Both runs used the same two cores at
the same time. Neither had a suspicion, a death or an under-protected version. I had expected to
need a raised thread priority or an adaptive timeout; a thread that mostly sleeps is scheduled
promptly without either.

## What failed

- **One map fetch at a time.** A node that was behind had a stale port for a restarted neighbor. That
  neighbor's heartbeats took the single fetch slot every time, so the node never caught up. The
  system simulator hit it in 1 of 4,000 seeds. Fetches are now limited per source.
- **Memory after init.** The coordinating node had 27.1 MB beyond its arena, against a median of
  10.7 MB. The difference was freed buffers of 1,000 concurrent calls. `malloc_trim` after those
  connections close brought it to 17.4 MB.

## Known gap

A node whose four neighbors fail with it is reported only after their death, 4 s late. Probes could
report it sooner, but no put or get waits for the detector, so I left it.
