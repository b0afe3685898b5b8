# Checking the promises from outside

## The problem

The simulator and the unit tests were written with the code, so they share its assumptions. The
simulator also replaces the client library, sockets, shared memory and threads. This check began with
the list of promises to users (`docs/guarantees.md`), and uses only the public API, signals and
network namespaces. The service's source was read afterwards, to explain failures.

## Design

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| How to check | Per name, compute the earliest time at which each version can have committed, been acknowledged and retired, and test every answer against those bounds. | A general linearizability search. Version numbers already give the order, and retention and groups would each need a model. Not built. |
| What is in a payload | Pseudorandom bytes from the name and the step, which the reader regenerates. | Comparing checksums trusts the code under test. |
| How to reach a stage of a call | Pause the process that must act next, and search the arenas through `/proc` for the object's first and last bytes. | Fault hooks would test another binary than the one that users run. |
| How to abandon calls | One call in ten has a timeout of 0.3 ms to 1 s. | With long timeouts only, almost no put fails, and the rules about failed puts check nothing. |

The checker took 39 CPU-seconds and 1.2 GB for 1.33 million records, and 6 s for 0.25 million, on an
overloaded machine.

## Does it detect anything?

Four defects were put into the service, one at a time.

| Defect | Result |
| --- | --- |
| `keep_last` retires one version too many | 9 `EARLY_RETIREMENT` violations |
| A subscription resumes one version too late | 17 `EVENT_GAP` and 17 `GROUP_GAP` |
| No deduplication of puts | A put failed in `test_call_stages.py` |
| Reads skip the read barrier | **All four partition tests passed.** |

A partitioned leader that keeps running steps down before its successor commits, so a stale read has no
window. The test that was added freezes the leader, partitions it, commits elsewhere, queues a read on
its Unix socket and resumes it. It rejects that defect in its first round.

Two more gaps showed only in counts. At first 11 of 30 staged puts had returned before their fault;
a warm-up put that fixes the target reduced that to 3 of 15, and such a case is now repeated. And the
first runs with lineage passed without one put relying on it, because the test's recipe raised an
exception and the service fell back to replicas. The random tests now require such puts.

## What it found

No wrong byte, stale read, gap, early retirement or loss within the protection level. It found:

1. **`ack`, `retire` and `subscribe` timed out with `OutcomeUnknownError`**, which only puts should
   have. A loop that retries on `UnavailableError` would have crashed. Fixed.
2. **A put that was resent after a failover turned a stale sequence into an unknown outcome**, long
   before its timeout. Fixed. Both are in the client library, which the simulator does not run.
3. **Repair stalls in a full space.** With three streams filled to backpressure, one node came back
   empty, and 6 of 248 versions stayed under-protected although they had fit before. Small streams take
   the free capacity, and the large stream's reserve is then never free. Relaxing the test was tried and
   reverted. Repair's reserve now discounts what smaller streams have taken, but **the stall is not fully
   fixed**: with the first form of that change, 2 of 3 eight-minute runs (seeds 7 and 8) still left one
   durable version under-protected for 120 s. The unconfirmed cause is that new puts refill the returned
   node first. The next step is to refuse puts while a repair is being refused.
4. **A slow node caused needless repair after `down` and `up`**, which showed under TSan. Repair now waits
   for a holder that is scanning its disk.

Two reported violations were wrong rules. An acknowledged put listed no replicas, because the version had
been consumed and retired before a failover delivered the reply. And an unreplicated version was lost after
the repair had finished, while its only holder was still frozen; histories now distinguish `repair` from
`recovery`. As a result of the first, a short list of replicas is a violation only outside faults.

## Runs

All but the last ran on a 32-core machine with a load average of 100 to 160, so nodes were also
suspected without any injected fault.

| Run | Result |
| --- | --- |
| 30 minutes, 8 nodes in 4 racks, before fix 2 and without lineage: 187 partitions, 138 freezes, 82 kills, 80 wiped and 50 rolled-back disks, 46 clean stops | No violation in 181,803 acknowledged puts and 345,737 verified reads. The test itself failed on 14 cases of bug 2. Only the stream without replicas reported losses. The longest call took 6.6 s. |
| 5 minutes, 12 nodes, two racks at once, 141 faults | No violation in 246,639 records |
| 8 minutes with partitions and lineage, after both fixes | Passed |
| 7 minutes with 25 drains and 17 shutdowns between faults | No violation in 411,541 records |
| 7 minutes beyond the protection level, 208 faults | No violation in 291,009 records |
| The fault and cluster tests under ASan with UBSan, and under TSan | No sanitizer report. The 4 GiB spill test did not finish under TSan. |
| Six fuzzers, 4 minutes each, 2.2 to 7.6 million inputs each | No failure |
| Power loss on 64 virtual machines in 16 racks under load: one node, then twice all of them, with unsynced writes dropped | All 7,866 acknowledged disk versions read identically, all 3,759 memory versions were reported lost, and no version number was reused. |

## Changed tests

These changes to tests were checked against what they replaced.

- The Raft simulator's progress limit went from 2,000 rounds to 1,000 plus twice the log length. The limit is
  fixed before the loop, so a stall still fails, and it is tighter below 500 entries.
- The simulated client repeats a get once if every source has dropped the copy. The real client repeats
  until its timeout, and the second answer is checked in full. This exposed a limit of "a get that has
  started finishes", which `docs/guarantees.md` now states.
- The Raft checker counts a snapshot's term as synced. That is sound, because loading a disk raises its
  term to the snapshot's.

## Not covered

The checker has no rules for `update_stream`, `delete_stream`, `retire_after_step`, `list` or
`find_complete_step`. Only direct tests and the simulator exercise those.

## After the last fixes

`tests/faults` passed, and so did 18-minute random runs with drains and shutdowns, and beyond the
protection level. The run with partitions aborted after 12 minutes, when the harness tried to wipe a data
directory that a killed node had not yet recreated. Its history was never checked, and its logs report lost
versions, which we expect from the unprotected stream but did not confirm. With the harness fixed, a
3-minute run passed. The long run is still to be repeated, as is the one in a full space.
