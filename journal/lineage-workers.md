# Lineage when the whole stage fails or changes

Timings come from a machine with a load average near 100.

## Problem

The first design assumed that workers fail one at a time and all run the same code. They run inside the stage, so
they die with its MPI job and return with corrected code. On release 0.1, a crash of the stage lost 299 of 300
versions within 8 s, and so did a rolling redeployment while `status` said `verified`.

## What trust belongs to

| Key | Result |
| --- | --- |
| The recipe's name, as released | One worker's success vouched for all later ones, and one campaign's mismatch ended another's lineage. |
| Worker | Finds a redeployment, but a worker of another campaign passes on its own outputs and counts for ours. |
| Worker and producer | Exact, but each `rostrum put` is a new producer, which would never use lineage. Not built. |
| **Worker and output stream** | Chosen. It is in the log, so a new leader repeats no check. |

Checking every worker against every stream costs their product. Only `f + 2` workers check each stream; the
others run one check when they start, which is what reveals a second implementation.

A new stream or producer is trusted for the duration of one check, as long as the recipe has never mismatched. Refusing
that would take lineage from one-shot producers and from programs with one name per stream. The remaining exposure is a producer
whose code changes while no worker's does, and whose node dies within one run of the recipe and one conversion. After any mismatch, nothing is presumed.

A mismatch by a worker that has never reproduced the stream says nothing about the version, which keeps waiting. One by a
worker that has means that waiting will not help, so the loss is reported at once. Neither is final any more.

## A full space

A worker's death is noticed in 2 s and its node's in 4 s, so conversions had filled the space before the first regeneration. The
regeneration then needed two replicas at a put's priority, and blocked its worker for 60 s. Now it stores one copy and keeps its
pins, returns at once when refused, and ranks first in admission if a reader awaits it. A reserve alone is not enough, because
regenerations that nobody awaits would use it up in an order that the consumer cannot acknowledge.

## Flushed copies

A regeneration has a new object id, so the returning holder deleted its flushed copy. Waiting for the whole cold-start window, as loss
detection does, would block reads for two minutes whenever a host stays away. Instead the shard probes a holder that has rejoined, and regenerates
to disk if it has not. The simulator then found the same deletion after one node's clean stop and a later power failure, which is why a version can take its original object back.

## Measurements

| | Release 0.1 | Now, built with -O1 |
| --- | --- | --- |
| From the holder's crash until 6,000 versions of one name are regenerated; one shard, two workers, both builds at once | 66, 89 and 64 s | 49, 50 and 46 s |
| The same with 16 shards, alternately | 36 and 34 s | 39 and 37 s |
| Disk writes of six idle nodes with 100,000 pins, one run | 52 MB/s | 0.08 MB/s |

With 16 shards the old stall did not occur, and the new code is 8% slower, probably because the second replica now has a commit of its own.

## Mistakes

- The commit's validation refused pins without a lineage, so at first no regeneration committed.
- The test with 100 readers counted extra executions in about one run of ten. The first guess was that an awaited version is polled
  from two queues, and that one poll restarts the job whose success the other took. That race exists, and polls of one attempt now share
  the success, but the test still failed. Timestamps showed the cause: the frozen holder had led the recipe's shard, and its successor repeated
  the checks whose results had not committed. A new leader now accepts the result in a worker's first report.
