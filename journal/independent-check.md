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
   reverted. Discounting what smaller streams had taken was not enough: 2 of 3 eight-minute runs still
   stalled. [Repair in a full space](repair-in-a-full-space.md) has the remaining causes and their fix.
4. **A slow node caused needless repair after `down` and `up`**, which showed under TSan. Repair now waits
   for a holder that is scanning its disk.

Two reported violations were wrong rules. An acknowledged put listed no replicas, because the version had
been consumed and retired before a failover delivered the reply. And an unreplicated version was lost after
the repair had finished, while its only holder was still frozen; histories now distinguish `repair` from
`recovery`.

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

## The second check

The first check had no rules for `update_stream`, `delete_stream`, `retire_after_step`, `list` or
`find_complete_step`. The promises were listed again from the documentation, before reading the checker.
The comparison showed three more gaps: no step ever repeated, no put raced with `close_stream`, and a
*lost* result of `subscribe` or `poll` was never examined. **Five of the bugs below were in those gaps, and one
of them lost acknowledged data.**

### Design

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| A deletion reuses version numbers | Rename the stream after each deletion, and apply the old rules to each lifetime. A write that overlaps a deletion counts as possible on both sides; such a read is dropped. | Teaching each rule about deletions touches all of them. |
| Settings change, and a change can time out | Per setting, the interval in which each value can have applied. Any combination excuses a result. | One policy per stream cannot express a shard that lags. |
| Who changes a stream | One owner per stream, with readers and writers on another node. | With several owners, overlapping calls would leave the settings undecided most of the time. |

The checker takes 13 CPU-seconds for 790,000 records, without parsing.

### What it found

All of these are fixed.

| Bug | Found by |
| --- | --- |
| **Data loss:** a `delete_stream` or `update_stream` that had timed out on a frozen node took effect after its repetition and later puts. | Writing the rule: it needed a time after which such a call can have no effect, and the service had none. Random faults never hit it, so `test_delayed_calls.py` scripts it. |
| **Wrong data:** a subscription of a deleted stream delivered the recreated stream's version with the same number. | `DELETION_UNDONE`: 8 times in 7 minutes |
| After a crash, `find_complete_step` returned a step whose versions were about to be declared lost. | Asking what "readable" means during the grace period. The checker cannot see this one. |
| `drain` never finished if a lost version listed an earlier incarnation of the node. | The first run that mixed drains with excess faults |
| A retried lineage put reported `protection="replicas"` with one replica. | The tightened `UNDER_PROTECTED` |
| Samples whose inputs awaited regeneration could occupy every worker for 60 s. | One timeout under ASan, explained by reading |
| A put waited for its whole timeout if its stream's protection rose before its commit. | Stream changes under TSan |
| A put that a closed stream had refused became visible after the deletion. | `UNCOMMITTED_VISIBLE` under TSan, once |
| The message fuzzer had silently lost the administrative messages when their header moved to a subdirectory. | Reading its build file |

Two reports were wrong rules. A deletion turns queued data events into `retired` events, which P4 allows.
And a put whose retry meets a closed stream ends at once with an unknown outcome, which is accurate but was
counted as a timeout.

### The first check's allowances

| Allowance | Verdict |
| --- | --- |
| Heap limits are skipped under sanitizers | Kept. The release build enforces them, and resident memory under a sanitizer measures its quarantine. |
| Any short replica list during a fault | **Too wide; it hid a bug.** Now each missing replica needs its own failed domain, and a retired version must list none. |
| An unreplicated version can be lost for 5 s after a recovery | Narrowed to versions that existed before the recovery. No promise bounds the time in which a returning holder offers its copies, so some margin is needed. |

One weakness remains: a loss is excused by faults of any nodes, not only of the version's holders, because
overflow moves replicas unseen.

### The losses in the run with partitions

An earlier long run had aborted with lost versions in its logs. The repetition (20 minutes, 284 faults,
790,419 records) passed, and all 159 lost results were in the stream without replicas. Of the 89 that named an
acknowledged version, 80 followed a fault of its first holder. Eight came from a fault that the harness did
not record: copying a data directory had frozen the holder for 7 s. It is recorded now. The last fits a move by
overflow. A separate run that looked up every holder before each fault saw 87 moves, and 915 of its 916
losses were on a failed node. The exception was in a round with two faults and no lookup between them, so a move
is likely there too, but not proven.

### Final runs

Each fix that a run prompted made a new commit, so the longest runs precede the last five small fixes. All ran
on a shared 32-core machine, beside builds and simulators.

| Commit | Run | Result |
| --- | --- | --- |
| 7df52e8 | All six random-fault cases, 30 minutes each, 1.6 million records | No wrong answer, but **three cases failed**: 193 calls exceeded their 30 s timeout, and 4 returned over 20 s late. |
| 7df52e8 | `tests/faults` under TSan | No sanitizer report. Two tests failed, on the last two bugs of puts above. |
| 7df52e8 | Six fuzzers, 5 minutes and 2.8 to 9.2 million inputs each | No failure |
| fac5398 | All six random-fault cases, 24 minutes each, 3.6 million records | Passed |
| fac5398 | `tests/faults` in the release build, under ASan with UBSan, and under TSan | Passed |
| d6bb3bc | `tests/faults` | Passed |
| d6bb3bc | Both cases with stream changes, 7 minutes each, 850,000 records | No violation, but **one case failed** on one put; see below. |
| d6f9042 | `tests/faults` and `tests/history` | **One of 193 failed**, on a repeated regeneration; see below. |

[Simulation](simulation.md) has the seeds and mutations.

The first run was starved by a mistake: the kernel shared 16 cores equally among terminal sessions, so `nice`
did not favour the six clusters over seven other jobs, at a load average of 310. They completed about an eighth
of the usual fault rounds. All timeouts but one fell in that period, and that one has the symptoms of the rising
protection. That starvation explains the others is an inference. Puts with a quota were the first to time out.

**Fixed later:** when a node dies under several asynchronous puts to one name, a later put can commit before an
earlier one's retry. The earlier one then ends with an unknown outcome, long before its timeout. That answer is
accurate, but the put should succeed, and the random-fault tests fail on it. It happened once in all these runs.
[Decisions on puts](put-decisions.md) has the cause and the fix.

The repeated regeneration was then reproduced and fixed; see [lineage](lineage.md).

## The third check

A third reading found four promises without a rule: quotas, `list_unacknowledged`, partial reads, and gets that
wait. The workload had waited for at most 0.1 s, so a lost notification would have passed. The random-fault tests
gained a role for each. The whole test suite also ran in a loop, at load averages of 30 to 320 on 14 to 16 cores.
**Four of its eleven runs failed, three of them on bugs that a 30-minute run of random faults passed over.**

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| A quota may be exceeded across a change of leader, which no history records | A put is always checked against the versions that committed before it began. Concurrent puts count only if both are short and overlap no fault. | Excusing every put during a fault would have hidden the first bug below. |
| When the service stops waiting | Not before half of the timeout | A node answers early so that its reason arrives in time. Copying its margin would tie the checker to the code. |

### What it found

| Bug, now fixed | Found by |
| --- | --- |
| **A quota was exceeded:** a shard that had lost its majority counted as empty, and then returned. | `QUOTA_EXCEEDED`, once in 7 minutes |
| A put on a rejoining node waited for its whole timeout. The upload's lease had expired with the old incarnation, and the next poll created an empty copy. | The suite. A script that repeats the freeze hung in 7 of 66 rounds, and in 0 of 240 after the fix. My first guess, three stalled targets, was wrong. |
| A put to a lost shard had an unknown outcome, because its last retry had about 1 ms left. | The suite, and then 2 of 240 repetitions of that test. It was 56 of 1,440 puts, and is now 0. |
| A put that had been forwarded to other nodes waited for its whole timeout if one died and only its own node could replace it. | The suite. Three nodes reproduce it at once. |
| A worker's repeated report of a success answered every later request for that output, which was then neither regenerated nor lost. | System seeds 2845 and 10293. The simulated worker reports a refused regeneration as a success; the real one does not, so users may never have met it. |
| The LAMMPS example could finish before its driver had found the processes to kill. | The suite |
| The handshake fuzzer no longer compiled. | `make fuzz`, which `make test` does not include |

[Replica placement](replica-placement.md) has the fixes of the puts that waited.

### Changed tests

Each change had a second reviewer.

| Change | Reason |
| --- | --- |
| The quota rule skips a version that can have retired before its put returned. | It had added that version to the puts that replaced it. It still rejects the history of the real bug. |
| The simulator lets a refused put commit if the network duplicated a request with that put's id. | In seeds 47003 and 52876, a commit was sent once, refused, and then applied from the simulated network's copy. The real transport delivers at most once. No seed's run changes. |
| The mutation that removes the polling of claimed replicas runs against unit tests. | It survived 15 CPU-minutes of `SingleFailureTest`, because the fix of forwarded puts hides it; without that fix, seed 93 fails. Two unit tests detect it. |

The fault tests also lost their exemption for a retry that meets a closed stream.

### Still without a rule

- Late retirement under `until_consumed` or `min_age`; only `keep_last` is checked.
- Backpressure from a quota that is not full. Abandoned puts hold their share for seconds, which excuses almost any refusal.
- The new rules reject constructed histories, but no defect was put into the service to try them.

### Runs

The six random-fault cases alone saturate 16 cores, and other runs shared the machine, so the load average was 150 to
510. No call with a 30 s timeout timed out.

| Commit | Run | Result |
| --- | --- | --- |
| 1c8ed6e | All six random-fault cases, 30 minutes each: 1,620 faults, 3.4 million records | Passed |
| 28fed14 | The same: 2,392 faults, 7.4 million records | Passed |
| 28fed14 | `tests/faults` under ASan with UBSan, and under TSan | Passed |
| 28fed14 | 32 mutations | The simulators detected 31; see above for the other. |
| 28fed14 | Six fuzzers, 1 minute and 165,000 to 782,000 inputs each | No failure |
| 393ab8d | 100,000 seeds each of the core, host and system simulators, and 2,000 of `SingleFailureTest` | Passed, except for the two seeds with a duplicated commit |
| 393ab8d | `tests/faults` under ASan with UBSan | Passed |
| 393ab8d | `tests/faults` under TSan | No sanitizer report, but **one of 52 failed**: a client process died of `SIGHUP`. Rostrum never sends that signal, and its source is unknown. Four repetitions passed. |
| 393ab8d | All six random-fault cases, 30 minutes each | Four passed. Two were stopped for lack of time after their faults had ended, and have no verdict. |

## The fourth check

A model that had written none of the code listed the promises of release 0.2 from the manual. Those of the earlier
checks kept their rules. The new ones had only scripted faults on real processes, mostly without load.

| New promise | Check under load |
| --- | --- |
| Once `survivable_failures` is restored, another domain may fail. | A node of another rack is erased at the first such status, while the first node is dead, rejoining, or still has its failed disk. |
| A disk error ends no node and deletes no copy. | Reads fail, writes fail, the disk is full, or it hangs, for spill and consensus files alike. A third of the files are overwritten, truncated or deleted before a crash. |
| Signals to every node stop the space cleanly, however often they repeat. | Six signals, every 50 ms. In half of the rounds, one node crashes during its flush. |
| A wrong suspicion costs only time. | Up to half of the nodes pause for 50 to 300 ms. Like the signals, that excuses no loss. |
| No step mixes runs, and each rollback event arrives once and in order. | The rules for runs, through random faults. |
| An event's sequence commits once. A checkpoint is one instant, and a failed one leaves the previous one. | Every input of a pipeline has exactly one output, also after each checkpoint is restored and its backlog is finished. |
| After `recover`, no number repeats and no latest version is stale. | Two racks commit while the others are frozen, and then die. |
| Repair waits only while the nodes are too small. | The same faults in a full space. |
| A stopped space of 0.1 opens whole. | Only `tests/golden`. |

### What it found

No history had a wrong answer or an unjustified loss. These three are fixed, and each has a test that failed first.

| Bug | Found by | Fix |
| --- | --- | --- |
| **A full space that resumed with one empty disk stayed under-protected.** | A crash during the flush, in a full space | A node that lacks replicas which it held has the repair priority of one that has just joined. Giving that to every node of a cold start passed the test too, but would let survivors take the next stage's reserve. |
| **After a bit flip in a pack, checkpoints succeeded that could not be restored.** | The manual's caveat, and [a review](destructive-paths-review.md) | A checkpoint reads what it reuses. It does so after the copy, so that it holds no pins and skips what has retired. The cost of those reads was not measured. |
| A holder that died within two minutes of a resume kept reads of its unreplicated versions waiting for that long. | Two calls that exceeded 30 s | The map records the epoch of a death, and a cold start awaits only the nodes that were dead at its end. |

Four failures were mistakes of the new tests: a `retired` event after another member's acknowledgement, two racks that
held no majority, `recover` before the survivors had started, and `put_async` on a node that knew of its isolation. The third
shows a hazard: `recover --accept-loss` considers only the nodes that have already started, and does not wait for others.

### Caveats that remain

Each permits a wrong result or a loss within the tolerated failures.

| Caveat | Why it stays |
| --- | --- |
| If every version that was put without a run has retired, `begin_run` reports a first start. | Nothing retires, but the stage repeats its work without an error. The stream looks like one that was deliberately rolled back to its start. |
| A commit in flight during a change of leader can exceed `max_bytes`. Faster suspicion makes such changes more frequent. | An exact quota needs [a log entry per put](admission.md#quotas). |
| A recipe that differs only rarely can pass its samples, and its output is then lost with one node. | No sample can prove determinism. The put must ask for lineage. |
| Beyond 1,024 gaps in a group's acknowledgements of a name, the oldest get no `retired` event. Beyond 128 runs of retired steps, the oldest read as not found. | Memory must not grow with retired versions. No live version is affected. |
| The first `create_stream` retires existing versions without `force`. | Producers may put before the stream is declared. |
| A node that resumes with an empty disk has no reserve against puts until the shards send theirs, about 0.2 s later. | It cannot yet tell that it lacks anything. No run showed an effect. |

### Runs

All used an -O1 build without sanitizers, on 32 shared cores at load averages up to 300. Commits are named by their subjects. The
full space with signals, pauses and damaged files combines the rounds of `fault_rounds.py`, but is not a case of the suite.

| Commit | Run | Result |
| --- | --- | --- |
| "Create the put ledger outside the client's mutex" | All tolerated faults but partitions, with two tolerated failures, for 3 minutes | Passed |
| "Record the fourth independent check" | All eight random-fault cases, that full space, runs and `recover` for 4.5 minutes each, and the pipeline for 3: 1,399 faults, 1.6 million records. Three had the default `failure_timeout`, and the others 2 s. | Passed |
| The same | The 56 scripted tests of `tests/faults` and `tests/golden`, without `test_campaign.py` | Passed |
| "Record the remaining failures of the fault pairs", after one more fix in the client | Nine of those twelve for 1 minute each: 491 faults, 328,000 records | Passed |
