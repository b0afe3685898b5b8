# Changed tests of runs, delivery and transfers in 0.4

A second reader, who wrote none of the changes, compared the tests of runs, sequences, loss, membership, subscriptions, hedging, transfers and partial reads
with those of release 0.3 (66f9ddb). A test may follow a changed policy in its expected figures. Its promise, limits, timing, workload and seeds must stay.
The history checker did not change. Renamed constants, moved helpers, added assertions and removed expected-failure marks are not listed.

## Weaker, and made strict again

| Test | What was lost | Now |
| --- | --- | --- |
| `AThrottledNodeIsDegradedAndLeadsNothingUntilItRecovers` | Its bound rose from 2 to 2.5 s after seed 36 failed. | 2 s. The detector had a blind spot, which is [fixed for leaders](../degraded-nodes.md); 400 seeds pass. `AThrottledLeaderYieldsIfItsHeartbeatsMissThePauses` fails without the fix. |
| `SequenceOfTheSecondReleaseCommitsAgain` | It no longer covered all that the manual of 0.2 promised. | See below. |
| `SubscriptionFixture` | It allowed any repeat to the same subscription that had a `delivery_count` above 1. | Only with `ack_timeout`. |
| `HandoverFromAMemberThatProcessesConcurrentlyRepeatsNothing` | Its workload was replaced. | The original passes unchanged and is back. The replacement is `HandoverBetweenTwoThreadPoolsRepeatsNothing`. |
| `RedeliversTheUnacknowledgedVersionsOfAClosedMemberAtOnce` | It compared only the version of the second event. | The whole event. Its count is 1 there, since the fixture's client confirms nothing; a real client's three events all had 2. |
| `BalancesBytesAndNotNames` | A third period, because unplanned names are now hashed first. | That stays. A new test requires the second burst of planned puts to be within the fifth that the manual states. |
| `test_rebalancing_with_late_acks.py` | Rollbacks came in every eighth step, and not while names moved. The 18 s limit became 60 s. | A rollback in every step, and 18 s. That a member which acknowledges late keeps its names is the new policy. |
| `test_holders_that_resume_late.py` (2 tests), `test_calls_during_the_last_flush.py` (2) | `begin_run` came after the holder's start instead of racing it, so nothing tested that an unscanned copy is no denial. | It races the start, is repeated after `LostError`, and must never return step 1. |
| `TrafficGateTest`: `BackgroundWaitsUntilTheForegroundEnds`, `ChunkInFlightCounts...`, `ForegroundIsRecent...` | Deleted, while `LinkScheduler` kept the behavior. | Ported. |
| `SendSlotsTest` (3), `OverdueSlotsTest` | Likewise. | Ported: the limit adapts, a stalled reader blocks no other, and the oldest waiter goes first. |
| `ReceiveWindowTest.BoundsTheQueueOfASlowLink` | Deleted. | `BackgroundQueuesLittleAtASlowLink`, with the same 16 ms at 25 MB/s. |
| `ReceiveWindowTest.FillsAFastLinkWithALongRoundTrip` | Deleted. | One background fetch got only 60% of a link with a round trip of 10 ms. That is fixed, and tested for one fetch and for five. |

### Sequences of release 0.2

Its manual said that a rollback forgets "the sequences of the versions that it retires, and any `sequence=step` above its step". The old test had a counter whose versions had
already retired, which only 0.3 accepted again, and that guess could commit a sequence twice. So `StaleSequenceError` is right for it. Four new tests cover the rest:

| Data of 0.2 | After a rollback |
| --- | --- |
| A counter whose versions the rollback retires | Commits again, as promised. |
| `sequence=step` for 400 uneven steps | Commits again, as promised. |
| `sequence=step`, after a first put with a step and no sequence | **Stale, against the promise**: an expected failure. The history cannot tell it from a counter that is one ahead of its steps. Higher integers commit. |
| A counter 1, 2, 3 at steps 1, 11, 21 among steps 1 to 30 | It was taken for the steps, so the repeat of an undone put got `AlreadyExistsError`, which callers take for success. **Fixed**: it is stale. |

## As strict

| Test | Reason |
| --- | --- |
| `flush_report_test.cc` (2), `OnlyANewProcessClearsTheFlushReport` | The mechanism is gone. Its promise, that a flushed step is kept, now holds for every way to stop, and is tested for three. |
| `test_run_does_not_wait_for_a_holder_after_a_power_loss` | It asserted the guess that the policy forbids. The same fault must now keep step 2. |
| The other tests of `test_holders_that_resume_late.py` and `test_calls_during_the_last_flush.py`, `test_run_during_even_partition.py`, `test_resume_step_with_a_lost_input.py` | `LostError` replaces the wait. A retired step still fails the last assertion. |
| `test_run_waits_for_starting_holder.py` | The same fault and times, through `rostrum run`, which is what waits now. |
| `ColdStartWaitsLongerOnlyForHoldersThatHaveNotRejoined` | The resume is now the only grace period, and both versions are checked during it. |
| `test_copy_of_a_returning_version.py` | The old setup now makes `export` fail with `lost`, as it should. The new one still fails without the fix that it guards. |
| `ForgottenNumbersAreStale`, `EvictionKeepsActiveAndNewSources`, `OldestOfManySourcesCommitsLast` | They run under the rules of 0.3, or lost their expected failure. A model test covers forgetting under the current rules. |
| `AssignmentIsEvenFromTheSecondBurstAndSticky` | Puts of its 300 MB ask for a plan, and those must now be even from the first burst, with the same domain check. Hashed names would fail the two checks that they lack: up to 8 names against 5, and 19 in the producer's domain against 12. |
| `NewMemberTakesNamesFromOneThatAcknowledgesAfterTheNextVersion`, `MemberDoesNotEndWhileItCouldInheritVersions` | The policy forbids the two repeats, and adds the count. |
| `put_hedging_test.cc` | It is new in 0.4. Its first limits stand for the one connection that they were written for. With several paths, 16 cases exceed them, by up to the allowance of one chunk per put and one per trial, which is reached exactly. |
| `DeclinesDeliveriesToALaggingConsumerOnceTheyWouldSpill` | A replica now stays where spill keeps up. The refusal is still required, one object later and with a slow disk. |
| `consumer_hints_test.cc`, `run_trace_test.cc`, `test_tuning.py` | A changed interface, a new field, and removed switches. |
| `FetchSlotsTest` (2), `PeerActivityTest`, the other three of `TrafficGateTest` | Their successors assert the same shares and orders. The refusal of waiters is `TheReadsThatWaitForASilentHolderFailTogether`. |
| `SerialSendOrderTest` (3), `DoesNotLimitTheForegroundAlone`, `EverySendMethodAndOrder...` | The optional serial order and the foreground's window are gone. |
| `ChunkQueueTest` | `SendsEachByteOnce` has its first promise. Shrinking batches are tested only through the times of `ChunkFetcherTest`. |
| `OpenReadKeepsARemovedCopyForTheRemainingChunks` | Its successor depends on a race, but failed in 19 of 20 runs without the holder's registration of the read. |
| `SimulatedTransfer`, `SystemSimulationTest` | The simulator runs the real fetcher, with the same faults. Drawn tunables map the seeds to other runs, so the mutations were run again. |
| `test_detours.py` | It is new in 0.4, and now reads 12 objects instead of 4. Half of the bytes must still be relayed, but a late first detour weighs less. |

## Mutations

All 53 apply. Of the 30 outside `raft_simulation_test`, 29 were run, all but `reserve-no-copies-for-the-next-stage`, and each was detected.

- `i4-commit-ignores-incarnation` needed over a minute of seeds, and failed at seed 1532, where the first simulator needed 10 seeds. That build also had the next mutation.
- `send-events-before-applying-a-known-rollback` named every test, so the runner spent its seeds on one that cannot detect it. It now names the test that does.
- The runner did not recognize the failure of a parameterized test, which the two new mutations of puts need.

## Seeds beyond the default ones

About 5,000 seeds of `SystemSimulationTest` at 2cee915, without a mutation, gave six failures. They were open at the end of this check.

| Seeds | Failure |
| --- | --- |
| 654, 2459, 4309, 6746, 7424 | A put of 10 bytes has no capacity within the tolerance. Each space has nodes of 256 KiB, which now limit what puts may fill on the others. |
| 3184 | With no tolerated failure and a corrupt file, two successive gets of a version that had read as lost are sent to nodes without a copy. The cause was not traced. |
