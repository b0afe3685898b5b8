# Saturated pairs in a small arena

## Problem

`rostrum bench handoff --size 300MB --pairs 8 --nodes 16 --saturated --periods 16` had a p99 of 2 to 3 s, against
0.5 s at the `baseline` tag, which had no write pacer. Each node has room for five objects, and a pair has up to three
alive. That crosses the spill watermark, although every version retires within half a second.

**A wrong guess:** that a put should wait briefly for RAM instead of going to disk. That would have hidden the cause.

## Cause

A trace of every reservation showed 11 of 128 puts with a copy straight on disk, each of which took about 2 s, and 25
deliveries refused for lack of RAM. Yet a typical refusing node had 299 MB free, 600 MB of replicas and nothing else. The
other 900 MB belonged to versions that had already retired.

A spill queues up to four writes, and each pins the object's whole buffer (I7). Spill is paced by the excess over the
watermark. Retiring the object removes that excess, so its queued writes drained at the minimum of 4 MiB/s, and held
300 MB meanwhile. Removal now cancels them; only writes that the device has started keep the pin.

## Result

Alternating runs on a 32-core Zen 3 that ran nothing else, on a shared host. This benchmark also generates and compares
every byte, which is why it stays below the Python suite's rate with any arena.

| | GB/s | p99, s | Written, GB | Network bytes per byte |
| --- | --- | --- | --- | --- |
| Before | 7.4, 6.6, 6.3 | 2.97, 2.75, 2.96 | 4.2 to 4.9 | 1.23 to 1.33 |
| After | 12.2, 11.2, 9.3, 12.1, 10.0, 8.4 | 0.77, 0.75, 0.87, 0.54, 0.64, 0.91 | 1.0 to 2.1 | 1.04 to 1.15 |
| After, with `--ram 5GB` | 12.8, 12.9, 12.0 | 0.74, 0.74, 0.75 | 0 | 1.00 |

Two of the six runs had a worst hand-off of 1.3 and 1.7 s, which was not traced. In six traced runs on another machine, no
copy went straight to disk. `bench spill` with a 30 s stall did not change: put p99 relative to that before the stall was
0.97, 0.96 and 0.99 before, and 0.93, 0.97 and 0.99 after.

## What remains

The small arena still costs 5 to 30% of the rate. Spills start for versions that retire before the write ends, on a device
that all 16 nodes and their consensus logs share, and a few deliveries are declined because their consumer seems to lag.
The next thing to try is to skip victims that are younger than the last cancelled spill's version was when it retired. It
would delay the spill at the start of a real stall by that age.
