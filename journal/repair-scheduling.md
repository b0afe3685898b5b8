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

## What limits it now

The busiest source has 1.7 to 2.1 times the mean number of bytes to send, and nobody else has those bytes. So
"twice the limit set by all spare bandwidth" is about what that one link needs at full rate. Placement would
have to cap the bytes that a node shares with one rack, or the bound should be the busiest link.

The remaining delay of hand-offs probably comes from the four shards, each of which keeps one transfer on every
source. The next step is a limit at the source itself.

## Not built

The leader does not know where cache copies are, because readers find each other without it. A target that
happens to have one keeps it, but none is sought out.
