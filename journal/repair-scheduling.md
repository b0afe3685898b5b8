# Repair scheduling: a queue per source, and a window that follows the link

## Problem

After a rack fails, every affected version has exactly one source. Repair should use all of those links at
once, and still leave them to the campaign. `rostrum bench repair` measures both.

## Queues

One queue per shard, ordered by remaining replicas, blocks at its head as soon as one source is busy. So each
surviving holder has its own queue, ordered the same way. Targets are the least loaded of three random
eligible nodes, not members of the leader's peer set, which would have concentrated a shard's repair on 32
nodes. The simulator later showed that holders which cannot sync were chosen in rotation for ever; a target
that has failed now loses its priority for a while.

## The window

The first window was 16 MiB per source and shard, on the assumption that the transfer layer's background
class would protect the foreground. It does not for objects that fit in socket buffers: by the time a
foreground transfer starts, about twenty repair flows have already queued their bytes. The second window
starts at one transfer, and grows only while transfers take under 100 ms. It always allows 64 small objects,
because slow log syncs would otherwise look like a full link.

| Window | Machine | Worst hand-off during repair | Repair time | Network bytes per delivered byte |
| --- | --- | --- | --- | --- |
| Fixed | Quiet 8-core VM | 3.82, 4.73, 3.98 s | 7.3, 7.1, 11.3 s | 6.8, 6.7, 7.3 |
| Fixed | Shared 32-core VM | 4.35 s | 8.6 s | 6.9 |
| Adaptive | Shared 32-core VM | 2.44, 2.25 s | 7.2, 6.9 s | 5.0, 5.2 |

The runs did not alternate, and the adaptive window has only two. The fixed window also sent about a third more
bytes, presumably in transfers that timed out and were repeated.

The adaptive window is the default. `FixedRepairWindow` stays behind `kUsesFixedWindow`, because it may win
on fast links with few shards, which was not measured.

## The busiest source

With the adaptive window, the busiest source had 1.7 to 2.1 times the mean number of bytes to send, so its link
alone needed almost the whole target time. We first blamed "the replica is the delivery". That was wrong: the
benchmark's retained versions have no consumer. A node shares 11 objects with a rack on average, and with random
placement the largest of 90 such counts is about 20.

A cap on the bytes that two *nodes* share would not change that sum over a rack, and these versions have no cache
copies to promote, so we built neither. `DomainBalance` instead counts the standby bytes that a node has sent to and
received from each domain, and a put goes to the domain with the fewest.

| Placement | Time that the busiest source's link needs, 100 nodes |
| --- | --- |
| The better of two random peers | 4.6, 5.0, 5.3 s |
| The least shared domain | 3.4 to 4.3 s in nine runs, median 3.6 s |

Repair also counts a node with a subscriber as having four transfers. We did not measure that by itself.

## A limit at the source

Every shard kept a chunk in flight from every source: 420 ms of a producer's uplink when its put began. And about half
of a source's versions have its own name, so they belong to one shard, which sent them one at a time and idled during
each connection and commit. `SendSlots` now limits the chunks in flight at the source, and a shard runs two
transfers. The table has one run of each variant with 40 nodes, all at the same time.

| Transfers per shard | Slots with, without foreground | Stall timeout | Receive window limit | Repair time | Hand-off p50, max of 12 |
| --- | --- | --- | --- | --- | --- |
| 1 | no limit | | | 5.22 s | 0.96, 1.75 s |
| 3 | 1, 2 | 250 ms | | 5.15 s | 1.21, 1.47 s |
| 3 | 1, 1 | 130 ms | | 4.81 s | 0.92, 1.39 s |
| **2** | **1, 2** | **130 ms** | | **4.62 s** | **0.77, 1.20 s** |
| 3 | 1, 2 | 130 ms | on | 4.81 s | 1.03, 1.67 s |
| 2 | 1, 3 | 250 ms | on | 4.98 s | 0.94, 1.56 s |

We chose the best row, which overstates its gain, and **100 nodes did not confirm it**. There, one run without the
limit took 5.18 s with a worst hand-off of 1.60 s, and three overlapping runs with it took 5.17 to 5.87 s with 1.58 to
1.99 s. A run before all of these changes took 6.22 s with 2.0 s. The stall timeout is just above this benchmark's
chunk time, so on slower links the slots limit less.

An earlier comparison ran five 100-node variants at once on an overloaded machine. All took 7.1 to 7.5 s with worst
hand-offs of 1.7 to 2.1 s, so it distinguished nothing.

## Overdue repair

On [separate machines](separate-machines.md), protection took 95 s, because repair got a tenth of a saturated link.
A larger share from the start would slow the campaign after every failure. So a version becomes overdue after 1.5
failure timeouts, and then gets as many bytes as the foreground. A running transfer changes its class too, since one
300 MB object can take most of a minute at the small share. An overdue source runs three transfers per shard, against
slow targets; that part is not measured.

| Producers' links saturated by 8 MB snapshots, one run each | Repair time | Busiest source's link | Hand-off p50, max during repair |
| --- | --- | --- | --- |
| Before | 82 s | 9.6 s | 15, 36 s |
| With overdue repair and balanced placement | 23 s | 6.4 s | 15, 50 s |

Relative to the busiest source, that is 8.5 times before and 3.6 times after. The campaign pays with a longer backlog
on those links. Our first attempt at this comparison used 600 kB snapshots and gave 14.1 against 10.8 s, presumably
because repair used the gaps between the puts.

## What limited it then

In the burst during repair, the slowest put takes 1.3 to 1.5 s instead of 0.7 to 0.8 s. The histories show that the
rest is small messages: a consumer's 6 kB put and its acknowledgement each take up to 0.35 s, and it handles its three
snapshots in sequence. Repair fills the link of nearly every node, the voters' included, and these links have one
FIFO queue in which a 256 KiB chunk takes 105 ms. The benchmark scales sizes and rates by 1/500 but not the chunks;
at 10 Gbit/s a chunk takes under 1 ms.

[Hand-offs during a repair](repair-latency.md) continues from here, and revises the numbers of slots and transfers.

## Not built

- The leader does not know where cache copies are, because readers find each other without it. A target that happens
  to have one keeps it, but none is sought out.
- Nothing caps the deliveries that a producer's and a consumer's node share. A stream that retains consumed versions
  therefore has few sources.
