# A loss verdict outlived the return of its holders

**Found by** independent testers (models).

**Symptom.** After SIGTERM to all nodes with unequal flush times, the resumed space reported flushed versions as lost until
their holders had read them again. A `begin_run` in that interval resumed from an older step and retired the intact ones.
The same happened just after a partition into two halves had ended.

**Cause.** The nodes that were still running declared the others dead and committed `is_lost`. Only a new replica cleared
that flag, and every reader trusted it.

**Fix.** The verdict stores the epoch at which the holders were probed. It counts only while no listed holder has rejoined and
the space's phase has not changed since. Otherwise the version is unavailable, and the loss detector probes again. A holder
can be reachable before it rejoins, so a step search also probes the former holders of each lost step that it skips.
Acknowledgements keep using the stored flag, because they must not consume a version that may not have been read.

**Cost.** 8 bytes per live version. After a resume, a version whose holders stay away reads as unavailable instead of lost for
30 times `failure_timeout`. A search that skips a lost step waits a quarter of `failure_timeout` for silent holders.

**What remains.** A `begin_run` that completes while more than `f` domains are cut off cannot tell them from failed ones.

**Tests.** `ShardReplicasTest.LossExpiresWhenAHolderRejoinsOrTheSpaceRestarts`,
`RunTraceTest.BeginRunWaitsForAHolderThatHasReturnedButNotRejoined`.

## During the flush

An independent tester (a model) found that the verdict also counted before the resume. A client of a node that still flushed got `LostError`, and its
`begin_run` retired the newest step, whose holders had flushed and exited.

**Fix.** A shard's leader that is exiting takes no silent holder's copies for lost, so reads and `begin_run` wait. Recording each clean stop in the map would also cover
signals that are far apart, but the controller may have lost its quorum by then, and a single node that was stopped for good must still count as failed.

The tester also showed that `status` counted those versions as lost after the resume, and that the resume repaired the replicas of the nodes that had flushed first, because it awaits no dead node.
An exiting leader of the controller therefore declares no death for 30 times `failure_timeout`.

**Cost.** While a leader's last flush lasts, its shard reports no loss that needs a dead holder. If it leads the controller, the repair of another node's failure waits too.

**Test.** Both tests of `test_calls_during_the_last_flush.py` failed before.

## Signals that are far apart

`test_begin_run_between_staggered_sigterms_keeps_a_flushed_step` showed what remained. If the holders of a step got SIGTERM more than twice `failure_timeout` before
the other nodes, those declared them dead, and a `begin_run` in that interval retired the step, whose replicas were intact on two disks.

**Cause.** Nothing recorded that a dead node had stopped cleanly, so the step search could not tell it from a crashed one.

**Fix.** After the flush that a signal causes, a node has the controller set `NodeEntry::has_flushed`. A step search takes the copies of such a dead holder for
present, until it rejoins, `node-remove` removes it or `recover` abandons it. The two objections above do not apply: a controller without a quorum declares no death,
and the node still counts as failed for repair and for reads, whose `LostError` a returning disk undoes.

| Option | Verdict |
| --- | --- |
| Read the node's shutdown record in the space directory | It needs a shared directory that answers, and a starting node deletes the record before it listens. A waiting `begin_run` would retire the step just then. |
| Wait for a fixed time | The other nodes can be signalled later than any limit. |
| Never declare such a version lost | Gets and subscriptions would stall, although their verdict is reversible. |
| Wait for crashed holders too | Every stage would need an operator after more than `f` crashes, also if the replicas were only in RAM. |

**Cost.** A signalled node exits one commit of the controller later, or after about a suspicion timeout if the controller has just lost its quorum, and at most after `failure_timeout`.
If all holders of the newest step were signalled and never return, the stage does not restart until `node-remove`. With `tolerated_failures=0`, one node suffices for that.

**What remains.** A node that cannot reach the controller after its flush counts as crashed. So does the crashed holder of an output with lineage, whose inputs only flushed nodes have.

**Test.** That test, and three in the same file for a holder that returns with its disk, without it, or never. All four failed before.

**The error lost its remedy.** If the holder's host is silent, each search lasts a quarter of `failure_timeout`, so the call's timeout usually interrupts one, and the error said only
that no leader had answered. It now includes the previous attempt's error (`test_timeout_names_a_stopped_holder_whose_host_is_silent`).

## A partition that outlasts the verdict

An independent tester (a model) showed that a `begin_run` on the half with the quorums retires the complete steps that only the other half holds. This is open.

That half receives the same messages as if the others had crashed for good. So `begin_run` either skips the step after some time in both cases, or awaits an operator in both.

**An attempt, reverted.** The step search awaited every dead holder until `node-remove`, as it does a flushed one. `test_run_during_even_partition.py` passed. Both cases of
`test_unreachable_holders_are_reported_as_a_loss_not_as_no_step` failed: after more than `f` failures, the search no longer reported the loss that it promises. No stage would restart
without an operator after such crashes, also if the replicas had been only in RAM, although it can recompute those steps. A longer wait would only move the limit.

**Test.** `test_run_during_even_partition.py`, an expected failure.

## Holders that miss a resume

An independent tester (a model) found that the report did not cover the usual ways to stop. After `rostrum down`, or SIGTERM to all nodes, the space resumed without the holders
of the newest step. Once the cold start's wait had ended, `begin_run` retired that step.

**Cause.** `down` causes no report, and a report needs a controller, which exits at the same time. The resumed controller then declared the holders dead as if they had crashed.

**Fix.** A leader whose process started with a shutdown record sets `has_flushed` for the nodes that it declares dead at the end of a restart. A holder that returns
answers for itself, with or without its copies, and `node-remove` and `recover` end the wait as before.

| Option (by reasoning; only the fix was built) | Verdict |
| --- | --- |
| Await the absent nodes of every cold start | After a power loss, one host that stays down would block every stage whose newest step it had in RAM. |
| Set the flag when the cold start begins | A partition can make a leader assume a cold start. The surviving processes would keep the flag, and be awaited after a later crash. |
| Have `down` record the nodes that flushed | It does not cover signals, nor a `down` without a controller. |

**Cost.** A node that crashed just before the stop, or during the resume, is awaited too. So are the absent nodes of a later cold start that the leader's process survives. That matters only for a step of which no returned node has a copy.

**Test.** `test_holders_that_resume_late.py`.

## A crash during the resume

That fix left a case open, as an expected failure. If the nodes crashed during the resume, the next leader had no shutdown record. It took the absent holder for crashed, and `begin_run` retired its step.

**Cause.** A shutdown record is valid for one process, so only that process's memory had the fact that the stop was clean.

**Fix.** The commit that begins a cold start sets the map's appended field `follows_clean_stop`, if the leader has a shutdown record or finds the space stopping for a `down`. The field lasts
until the space runs. Unlike a flag on each node, it leaves nothing behind for a later crash.

**Cost.** One byte in the map. A node that stays away after a power loss during a `down` or a resume is awaited too, for a step of which no returned node has a copy.

**What remains.** Nothing records a stop by signals if the controller's leader was killed in it, or if it crashes again before the resume's first commit. A node that flushed without a report then counts as crashed.
The resumed nodes have the same state as if it had crashed with them. Only its shutdown record differs, which was rejected above.

**Test.** `test_run_waits_for_a_late_holder_after_a_crash_during_the_resume`, after `down` and after SIGTERM. The test that follows it is an expected failure for what remains.

## A rejoin during the last flush

The same tester paused a holder until it was declared dead, and sent SIGTERM and SIGCONT. In 2 of 8 runs, `begin_run` retired the step that it had flushed.

**Cause.** The exiting process rejoins. It skipped the report while it had no incarnation, took an ignored report for a success, or had the flag cleared by its join.

**Fix.** The report waits for the rejoin, the controller refuses one of an earlier incarnation, and a join of the same process keeps the flag.

**Cost.** A known node that is signalled before it has joined can exit up to `failure_timeout` later.

**Test.** `test_holder_that_rejoins_during_its_last_flush_counts_as_flushed` and `JoinNodeTest.OnlyANewProcessClearsTheFlushReport`.
