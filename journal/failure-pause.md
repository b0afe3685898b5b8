# The pause after a silent failure

## Problem

The worst hand-off through a silent failure was 0.5 s. Heartbeats need 400 ms, and the election, the new leader's claim
period and the put's hedge each then waited for a timer of their own. Shorter heartbeats would multiply the idle cost.

## Design

A request that has waited for 5 ms has its node probe that peer. Suspicion then starts the election, wakes the puts and
ends a wait for the relay tracker. A new leader ends its claim period once the registrations pause.

| Choice | Rejected alternative (on paper) |
| --- | --- |
| Probes continue for about as long as the request took, which covers the delivery after a commit. | A fixed 150 ms: 30 probes would cost a 1 MB put more CPU time than the put itself. |
| A witness confirms the silence before anything is flooded. | The prober's own report: behind one broken path, each report and its refutation is a flood to every node. |
| The probed node assigns the probe times. | A fixed interval: 2,000 nodes that wait for one slow leader would send it 200,000 probes a second. |
| A probe's suspicion has its own level, which expires 400 ms later. | The neighbors' level: a node would be declared dead after 3.65 s of a 4 s `failure_timeout`. |

## Results

`bench campaign --fault silent-node --period 2s --periods 7 --fault-period 5 --size-spread 0.3 --busy-ranks 1 --busy-factor 3` on a
quiet 32-core machine, five alternating runs. Both sides have the benchmark's new fault phases and its larger consumer queue.
Worst hand-off in ms; the steady worst is 95 to 130.

| The node fails | 0.1 | Now |
| --- | --- | --- |
| Mid-transfer | 554, 525, 477, 531, 461 | 134, 116, 140, 113, 130 |
| Between commit and delivery | 647, 631, 627, 484, 517 | 199, 254, 212, 238, 229 |
| As the controller's leader | 98, 105, 101, 451, 118 | 108, 93, 116, 110, 96 |
| Mid-transfer, three runs of an earlier commit | 487, 446, 558 | 126, 155, 241 |

Over the 15 runs of each side, the steady p50 has a median of 83 against 84 ms, and the CPU time 1.30 against 1.35 s/GB, with ranges
of 1.20 to 1.41 and 1.25 to 1.51. The new side also has this release's disk probes and scrubs, so the 4% is not attributed.
The changes were measured only together. An earlier prototype of the same steps gained nothing from probes alone, about 200 ms from
the election, nothing from the claim period, and about 120 ms from waking the put.

A failure between commit and delivery still costs 92 to 144 ms. It was not traced. The new consumer's fetch also gives chunks
to the suspect holder, and waits at least 25 ms for them; that is the next thing to remove.

## Wrong guess

I let only the prober and its witnesses learn from a late reply. In the simulator, a second pause of 100 ms then caused a second
false suspicion. Every node now triples its timeout when it sees a refutation. The price is slower detection for up to a minute
after any node has paused. False suspicions on separate, loaded machines have not been measured.

## Runs of the campaign

On an otherwise idle virtual machine with 32 AMD EPYC cores (Zen 3), over loopback TCP.

`rostrum bench campaign` with its defaults: 8 nodes in 4 racks, and 6 simulation ranks that put
300 MB each at the same moment.

| Options | Runs | Result |
| --- | ---: | --- |
| `--fault silent-node --period 2s --periods 7 --fault-period 5 --size-spread 0.3 --busy-ranks 1 --busy-factor 3` | 5 | **Worst hand-off through the failure: 0.11 to 0.14 s**, which is 0 to 0.03 s above the steady-state worst. In three further runs, the worst hand-off itself took 0.13, 0.16 and 0.24 s. No version lost, corrupt or undelivered. |
| The same with `--fault-phase delivery` | 5 | 0.20 to 0.25 s, or 0.09 to 0.14 s above the steady-state worst |
| The same with `--fault-leader controller` | 5 | 0.09 to 0.12 s |
| `--periods 4` | 2 | Hand-off p50 82 and 95 ms, p99 90 and 113 ms; producer blocking p50 76 and 81 ms; 1.42 and 1.61 CPU-s (the heartbeats of all 8 nodes included) and 1.08 and 1.20 network GB per delivered GB |
| `--periods 4 --shared-dir DIR`: files, at 1 GB/s in total and 2 ms per metadata operation | 1 | Hand-off p50 3.07 s, p99 3.69 s; producer blocking 1.8 s; 1.77 CPU-s per delivered GB |
| `--period 2s --periods 4 --nodes 20 --racks 10` | 3 | Hand-off p50 85 to 90 ms, p99 93 to 100 ms; 1.44 to 1.51 CPU-s and **1.13**, 1.08 and 1.04 network GB per delivered GB (target: 1.1). Each snapshot that is sent twice adds 0.04. On a busy Zen 5, three such runs and one of 20 periods, all with `--period 1s`, gave 1.03 to 1.04 |

These failures were detected by [probes](../docs/membership.md#failure-detection). Detection takes 0.4 s instead in the 20 s after a false
suspicion or a delay of 67 ms, and can for a leader among over 32 nodes. Under [overload](../docs/membership.md#overload) it takes 1.6 s.
