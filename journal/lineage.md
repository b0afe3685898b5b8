# Lineage: who holds what, and how it fails safely

## Problem

A version with one replica is safe only while three facts hold on up to three kinds of shard: its inputs
exist, its recipe is deterministic, and workers survive the failure. There are no transactions across
shards, and any coordinator or worker can crash between two steps.

## Decisions

**Who releases a pin.** The obvious design has the output's shard send a release when the output retires.
That needs a replicated outbox, and a second mechanism for pins whose put never committed. Instead the
input's shard asks: at once when the input retires, and periodically otherwise. The output's shard answers
from its log, and fences the claim of an output that it does not know. One path covers retirement,
conversion and crashes. It costs a stale pin row for up to one `failure_timeout`.

**What a pin holds.** Delaying the input's retirement would be simpler, but `retire` and `delete_stream`
would block on another shard's replication, and `keep_last` would stop being exact. A pinned input is
retired for clients on time, and only its row and replicas stay, reachable by object id.
`test_deleted_input_still_regenerates_its_output` covers the window in which this matters.

**The id of a regenerated copy.** The first plan kept the object id and returned the copy as an offer. But
waiting readers already have incomplete cache copies under that id on several nodes, and the put path
assumes a new id for each attempt. A regeneration is now an ordinary put with a new id, whose commit
replaces the record's object after comparing the checksum. It reuses placement, hedging and failover, and the
result has full replicas. Pins name the original id.

**Pull, not push.** Workers long-poll the recipe's shard, and the same message is their heartbeat. A
registration held by the node's session would have kept counting a frozen worker. The native API is also
pull-style, so no C++ thread ever takes Python's GIL, which can abort a process during interpreter exit.

**Chains.** If all of a chain is on the failed node, a worker that takes the last link first blocks on an
input that only it could regenerate. The output's shard therefore submits a job only when every input has
a live replica.

**Leaving.** Converting outputs after their workers have left leaves a window in which one failure loses
data, at the end of every normal run. `close` keeps serving until no version relies on the worker.

## Measurement

The figures are [below](#runs-of-the-example). The first run read the newest of six
lost outputs 1.9 s after the holder was declared dead, with a recipe of 0.2 s. The guess was that the reader
was stuck in a fetch from the frozen holder. Skipping that fetch changed nothing (2.0 s) and was removed.
Timestamps in the recipe showed the cause: two workers ran six jobs, oldest first, and the first began 1 ms
after the declaration. A version that a reader waits for has no priority, which is the next thing to try.

## What is not covered

Samples are per recipe, not per worker, so one worker with different code is found only when a sample or a
regeneration happens to run on it. A consumer's cache copy of the output is not used for recovery.

## Three later runs of the example

With less competing work, the first of six versions was readable 4.85 to 4.90 s after the freeze and the
last after 5.28 to 5.33 s, against a target of 5.2 s. The three earlier runs gave 4.7 to 5.3 s and 6.0 to
6.6 s. The put's advantage mostly disappeared (6.2 to 7.7 ms against 7.4 to 16.5 ms), so on loopback
lineage saves memory and traffic, and little time.

## Samples that blocked regeneration

One fault test waited 60 s for a regeneration, on an overloaded machine. We explained it by reading, and did not
reproduce it: a sample waits for an input that itself needs regeneration. Once overdue, it also went to the second
worker, and none was left. Samples now leave one worker free. A test with a blocking recipe shows the double
assignment before the change.

That did not help when the sample's worker is the only one that can regenerate. A test reproduced this: freeze the holder of
a version, then put an output of that version. A short timeout on a sample's reads would also abort samples of large inputs,
and such a recipe would never be verified. Instead, the reply to a busy worker's report says that a regeneration waits for
it, which cancels the sample's reads. It costs the regeneration at most one report interval.

## One regeneration that ran twice

The test that 100 readers cause one regeneration failed once. In 72 timed repetitions, 4 ran the recipe twice, about
60 ms apart. A death starts the regeneration and also moves voters, and the log of the failed run shows a shard changing
leaders 40 ms after it. Jobs are soft state, so a new leader assigned the job again.

| Option | Result |
| --- | --- |
| A new leader assigns no regeneration for one report interval (0.5 s) | 168 of 168 repetitions passed. It delays every recovery that coincides with a leader change, and a longer recipe still runs twice. Removed. |
| A worker's report names its job | Not sufficient alone. An idle worker's long poll reaches the new leader at once, and a busy worker's report up to 0.5 s later. |
| **The report names the job, and each assignment of a regeneration commits first** | The new leader reserves that job alone for its worker, and assigns the others without delay. It costs one log entry per regeneration. |

The report also covers a job that ends during the election, which the output's shard may still be asking for.
`NewLeaderDoesNotRepeatARunningRegeneration` fails without the reservation, and also if the reported job is ignored.

Three runs of the example after that change read the last version after 6.23, 5.31 and 5.79 s, which looked like a
regression. Three more runs with timestamps in the recipe gave 4.79, 6.15 and 4.75 s. Each had exactly six executions. The
first began within 30 ms of the declaration, and each further one within 0.1 s of its worker's last. In the slow run, the
recipe itself took up to 1.26 s instead of 0.2 s, at a load average above 60.

## Runs of the example

`examples/lineage/distance_matrices.py`: a 64 MB distance matrix of 48 kB of positions, on loopback. Three runs on 16
cores of a busy 32-core AMD EPYC VM, each the median of five alternating puts.

| | Replicas | Lineage |
| --- | --- | --- |
| Put | 9.6, 10.0, 7.5 ms | 7.6, 7.1, 7.5 ms |
| Network bytes | 64 MB | None |
| RAM | 128 MB | 64 MB |
| Readable after the holder freezes | 0.00, 0.03, 0.03 s | 4.91, 4.89, 4.87 s for the first of six versions, and 6.23, 5.31, 5.79 s for the last, with two workers |

The target for recovery is detection, the recipe's run time and 1 s: 5.2, 5.4 and 5.2 s in these runs. The first
version meets it. The last **misses it in two runs**, because six versions share two workers.
