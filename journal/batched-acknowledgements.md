# Acknowledgements in batches

## Problem

One Python member received 29,496 samples of 1 kB a second, and 654 if it called `event.ack()`: each call waited 1.5 ms for its own commit.

## Options

`benchmarks/acknowledgements.py --versions 50000`, three nodes on a shared machine, 1,000 names, one run.

| Call | Versions per second |
| --- | ---: |
| No acknowledgement (the limit) | 45,510 |
| `ack` | 782 |
| `ack_many`, 1,024 at a time | 22,290 |
| `ack_async` | 32,144 |

With the [assigner](group-assigner.md), whose nodes track each delivery, and at a load average of 110, the four rates were 32,943, 666, 20,168 and 25,735.

`ack_many` is slower than `ack_async` because the member receives nothing while its batch commits. `ack_async` has no timer: whatever arrives
during one round trip forms the next batch, so a single call is as fast as `ack`.

A log entry covers at most 512 versions, as a scan step does. Each acknowledgement in it applies as a single one would, so a deleted stream fails only its own.
One batch is in flight per client. A shard without a leader therefore delays the others' asynchronous acknowledgements until its election ends; a queue per
shard would need the client to know the shard count.
