# Reading a backlog back

## Problem

A consumer that gets one version at a time uses one disk of the space. The backlog has to come back
faster than the 160 MB/s at which it was produced.

## Steps

Twelve disks of 40 MB/s, in `bench spill`; one run each.

| Design | All disks, MB/s | Busiest disk, MB/s |
| --- | --- | --- |
| Prefetch into a quarter of the consumer's arena; one consumer, 12 MB objects, 20 s stall | 125 | 26 |
| The same with two consumers and 4 MB objects | 253 | 32 |
| Three eighths of the arena; 60 s stall | 232 | 29 |
| **A quarter, and holders load the versions beyond it**; 60 s stall | **368** | **39** |

The limit was the number of reads in flight. A few dozen, spread at random over twelve disks, leave
half of them idle, and a larger local window changed nothing. The holders' arenas together are twelve
times as large, and the reader can choose the holder with the shortest queue.

Letting each holder read ahead by itself was rejected on paper: both holders would read every version,
and in a large space a holder has too few versions of a name to see its consumer advance.

Two additions were needed. A holder cannot tell that a remote reader has fetched a loaded copy, and
protected it from the next load, so the reader now tells it. And the window shrinks when a holder
declines for lack of RAM.

Three runs of the final design on an otherwise idle VM read 350, 367 and 352 MB/s from all disks, with
the busiest at 95%, 98% and 98% of fio's rate, and drained in 27, 26 and 28 s. On the overloaded VM
they read 368, 304 and 299 MB/s (busiest disk 39.0, 39.1 and 24.4 MB/s), and drained in 28, 34 and 37 s.

## Subscriptions

A subscription at first prefetched only into its own node. It now shares the holder loads, and starts
them only when its client takes an event, so that a stalled subscriber keeps no RAM of the holders. The
window shrinks when a holder declines, or when a load is over 5 s early.

The expected gain was that of the gets. With `--stall analysis --training-ranks 0` and a 14 s stall, one
run each, all disks read 269 MB/s before and 276 MB/s after, and the backlog drained in 3.8 and 3.1 s. The
busiest disk was at its limit in both. A longer stall, of which RAM holds less, was not compared.

## What limits it now

The consumers' own disks, because a local replica is always read locally.

With 64 KiB objects, read-back once fell to 49% of fio's rate, which was first taken for too little
read-ahead. A trace of such a run showed idle disks, and log syncs of 5.6 ms on the overloaded VM. The
benchmark's consumers commit one acknowledgement at a time, so each reads 64 KiB per commit. With syncs of
1 ms the same read path reached 87% to 97%.

## A lower rate in later runs

Later runs read 326, 282 and 335 MB/s from all disks, with the busiest still at 40 MB/s. So the total is that disk's
rate times the ratio of all bytes read to its bytes: 8.8 to 9.2 before, and 7.1 to 8.4 later. We counted the bytes of each
disk in runs with an eighth of the sizes and rates. The suspect was placement in the least shared domain.

| Version | All bytes read, relative to the busiest disk's |
| --- | --- |
| That of the earlier runs | 8.0 |
| Current | 7.8, 8.4 |
| Current, without the domain balance | 7.9, 8.8 |

The busiest disk was a consumer's every time. Its share depends on how many replicas it happens to receive, and varies
by 12% between runs of one version, so these runs show no regression. They are too few to exclude a small one. Four more
runs, at least one of each version, are left out: their consumers fell behind on the overloaded VM, so that disks were
read during the stall. Their ratios were 8.4 to 10.1.

Even use of twelve disks would give a ratio of 12. That needs a consumer's node to fetch from another holder while its
own disk has the longer queue, which the store cannot do for an object of which it has a copy.
