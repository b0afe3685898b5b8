# The limit that `bench campaign` reports

## Problem

At full size the slowest hand-offs fell behind without bound ([time-at-full-size-0.3.md](time-at-full-size-0.3.md)), and
`bench campaign` could not show it: its network was loopback or even, its analysis took no time, and its report had one
distribution for the whole run, in which a growing tail looks like a long one. It also had no limit to compare with.

## Slow paths

This kernel has `tbf` and `htb`, but no `netem` and no `flower`.

| Option | Outcome |
| --- | --- |
| An `htb` under each link's `tbf` | Not built. A queue that two zones share spans many links. |
| A policy route per pair | Not built. Rules are searched linearly, and two zones of 16 hosts need 512. |
| One veth pair that loops through the router, with an `htb` class per limit, chosen by an nftables map | Built. Only limited paths take the loop, and a new draw replaces the map atomically. |

The first version limited no rate: forwarding overwrites a packet's priority, which selects its class, unless `ip_forward_update_priority`
is 0. Its test passed, because the links alone were slow enough for the test's bound. The figures below are labelled with the network that they really had.

## Two limits

The computed limit is the best assignment's time. It is exact for equal snapshots: each member offers the times at which it
could take its first, second, ... snapshot, and the burst takes the smallest of all. It needs the configuration, so it does not
exist on real machines. There the limit is measured, with plain TCP in pieces to eight consumers.

24 producers, 6 consumers, 2.5 MB, links of 12.5 MB/s; the last hand-off in seconds, one run each, on a loaded machine:

| Network | Computed | Plain TCP, before and after |
| --- | --- | --- |
| Even, 128 pieces per snapshot | 0.80 | 1.51, 1.59 |
| Even, 512 pieces | 0.80 | 0.82, 0.81 |
| Links from 0.5x to 1.5x, 3% cut paths, 512 pieces | 0.89 | 0.82, 0.82 |

With 128 pieces the "limit" was slower than Rostrum. 24 senders with two pieces of 20 kB each overflow a consumer's queue of 256 KiB, and the
tail probably consisted of retransmission timeouts. Plain TCP can beat the computed limit, because it divides a
snapshot among consumers.

## What it shows with the policies of 0.3

The same case, 10 bursts a second apart, the fault at the fifth, seven runs at once:

| Case | Burst 1: last; second transfers of 24 | Burst 10: last |
| --- | --- | --- |
| Even | 4.8 s; 17 | 1.0 s |
| Uneven links, cut paths | 5.9 s; 14 | 10.5 s |
| One consumer's link 10 times slower | 3.9 s; 21 | 22.6 s |
| One consumer's link loses 15% | 2.1 s; 5 | 13.9 s |
| A frozen member | 2.8 s; 15 | 7.8 s |

## A wrong first measure

"The consumer was busy" was first the time until the call of the poll that returned the snapshot. A member that is idle, but
receives other snapshots meanwhile, then counted as busy: 0.43 s of the tail. It is now the time outside every poll.
