# Runs

All timings are from `-O1` builds on a 32-core VM with a load average of 45 to 140.

## The problem

A stage restarted with `find_complete_step` and `retire_after_step`. On real processes:

- A crash loop retired its last complete step, because `keep_last` counted rolled-back versions.
- With two racks unreachable, the answer was "no step", and the script retired everything.
- A paused job woke up and put into its successor's steps, and a consumer assembled one step from two attempts.
- 600 callers over a million versions took about a minute, because each visited up to 1,024 versions of every name.

The rules in `docs/runs.md` come from an exhaustive check of a small model. What follows is how they were implemented.
Unless a figure is given, an alternative was rejected on paper, not built.

## Decisions

**Every shard applies every revision.** The model copies a whole record with all complete steps and rollbacks, which grows
without bound when steps are irregular. The home shard instead commits a revision only after all shards have the previous
one, so the record can carry just the last change. The cost is that one unavailable shard stops the completion of steps. It would stop
the stage's puts anyway, unless the stream has very few names.

**The run id is assigned at the decision, not at the fence.** A call that fails or times out then uses no id, and a leader
has no half-finished call to continue: the stream is just fenced, and any caller can finish. A refused call lifts the fence
only on a stream without a run, so that a wrong `name_count` does not stop a program that uses none.

**A rollback sweeps first and is announced afterwards.** A logical cut with a later sweep would make the call's time
independent of the backlog, but every reader of the catalog would have to test the cut. The existing bounded sweep visits 8,192 versions per
entry, 8 entries per shard for a million versions. The fence makes the order safe.

**The node rewinds, not the client.** On a new rollback the node discards its queues and registers again with the rollback's
revision, and a shard sends nothing until it agrees. This needs no stamp on events, and a lagging shard waits instead of
resending events that would be discarded. The client keeps only one number per stream.

**`complete_steps` holds events on the shard.** Holding them on the node would have started the transfer for free, but the node
would then need every verdict, also across a change of leader and for versions that have retired since. The shard
instead sends the held version's record as a prefetch hint, on which no answer depends.

**The step index has ids, not only counts.** Readability depends on the current suspects, so some versions must be visited. With counts alone
that means all names, which is a million when the step is in the name. A pattern narrower than the stream still visits its names,
because the stream's counts say little about it. The search runs on the home shard, where callers from all nodes share it;
on each caller's node it would cost 16 requests per caller.

**A version stores no run.** It follows from the commit time, which saves 8 bytes per version.

**`complete_steps` without a run is an error.** Delivering at once breaks the promise, and holding the events looks like an idle stream.

## Measurements

`benchmarks/complete_step.py`, median and slowest of 600 calls, in ms:

| Run | Rounds |
| --- | --- |
| First | 10 and 34; 14 and 45; 10 and 42; **54 and 239** (load average 141) |
| Second | 14 and 63; 8 and 42; 18 and 83 |
| Release 0.1, right after the second | 19,262 and 27,441; 55,736 and 60,441; 59,242 and 62,836 |

One more round of the first run is left out, because a fault in the script split its callers into two groups 2 s apart.
The releases were not alternated three times, because each run of 0.1 takes minutes.

16 processes that put 4 KiB steps without a pause, on 4 nodes with 16 shards, alternately:

| | `keep_last=2` | A run with `keep_steps=2` |
| --- | --- | --- |
| Puts per second | 1,453, 2,107, 5,607 | 1,429, 4,707, 3,466 |
| The nodes' CPU per put, µs | 1,170, 1,049, 805 | 1,462, 961, 1,188 |

The rates are noise. The CPU ratios are 1.25, 0.92 and 1.48, in the worst case for a run: one put per shard and step, where each
completion adds up to two log entries per shard. A hand-off of one byte took 2.6 to 3.8 ms, and 7.8 to 9.8 ms with `complete_steps`. `begin_run`
of an empty stream took 12 to 22 ms.

## What failed

- The first test of a lost step asked right after it froze the holder. It failed once, because the holder was not yet suspect. The first
  remedy made the test wait for the death; [the search now probes the holders](run-corrections.md) instead.
- The random fault test reported `find_complete_step`'s new `LostError` as an unjustified loss. The checker knew only the loss of
  a shard for that call; it now also accepts a step that is complete with a version that can be lost.
- The random simulation passed 1,000 seeds at once, which proved little. Seven mutations of the rules were then each detected. Only the random test
  detects the removal of a lagging shard's hold.

## `get_run` without the lock

`get_run` took the stream's lock and synchronized every shard, although each training rank calls it per batch. The home shard's record alone is not enough: a run that it has committed may not have reached the shard of
the caller's next put, and neither may its rollback. So the leader remembers the last revision that every shard has confirmed, and answers after a read barrier if that has the current run and rollback. Otherwise
the callers wait for one synchronization together. With 16 shards on 8 nodes of a loaded machine, in three alternating runs, a call took 1.7 to 2.5 ms before and 0.10 to 0.14 ms after; eight threads made
590 to 670 (1,500 at a lower load) and 15,400 to 19,800 calls per second.

## The time of a search for a complete step

`benchmarks/complete_step.py`: 600 Python processes call `find_complete_step` at once, over a million versions on 8
nodes of one busy 32-core VM, built with `-O1`. In three rounds, the median call took 8 to 18 ms and the slowest 42 to 83 ms. The
scheduler spread the starts of a round over 50 to 66 ms.
