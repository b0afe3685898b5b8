# Tests of 0.4 that changed because they failed by chance, or for a new mechanism

A second reader, a model that wrote none of the changes, read every change to an existing test, checker, mutation or expected figure since commit 63561fc, and each new skip and
expected failure. The question was whether a test still detects each violation of a promise that it detected before. Verdicts come from reading. Each tightened test then passed 20 runs.

## Weaker, and tightened

| Test | What was weaker | Now |
| --- | --- | --- |
| `test_pinned_inputs_are_reported_and_freed_as_outputs_retire` | Its bound allowed 30 MiB of leaked inputs instead of 15. The new wait for "lineage pins" to leave `status` shows little, because that problem is listed only while some node is near its limit. | At most 12 MiB with six outputs left, and none once they are deleted. |
| `test_slow_target_does_not_pace_puts` | Its text had not changed. But a checkpoint now reports progress for each batch, so the rule for a hung target also releases its pins, and the test passed without the rule for pinned copies. | The warning must name the pinned copies. |
| `test_hung_checkpoint_target` (2 tests) | Only the command has the injected fault. They write at most 50 MB; above 64 MiB the nodes would write the packs, and the tests would pass without a hang. | The command must still be running at the end. |

## As strict

| Tests | Why |
| --- | --- |
| Puts, gets and waits that must succeed in a full space have 30 or 60 s instead of 3 to 20 s (8 files) | Their bugs were permanent refusals. Nothing is acknowledged or retired meanwhile, and `worker_timeout` is 10 minutes, or 5 s before and after. |
| Removals behind a waiting put have 30 s instead of 5 to 10 s (4 files) | The bugs waited for that put's timeout, which is at least 54 s away. |
| `test_up_after_rejoin`, `test_mistyped_up`, and the two tests of `up` with a crashed host | A node that `up` omits never starts, and a crashed host never answers. |
| `test_names_move_only_once_they_are_acknowledged`: 60 s instead of 18 s, and members that poll in turns | Its bug was a handover that each rollback restarted, and every step still has a rollback. Simulated tests bound the time of a handover, though without rollbacks. |
| `test_slow_target_of_the_first_copy_is_replaced`: no longer an expected failure, and 60 s instead of 6 s | The slow node must be no holder. `SlowUploadRestartsUntilAnEighthIsSent` bounds how late the upload restarts. |
| Six tests that count moved bytes run with `failure_timeout=120s` | The bounds are unchanged, and a duplicate that no timer causes still exceeds them. The half of `test_boxes_move_alone_and_survive_a_holder` with a fault keeps the default. |
| `get_usage` and `wait_for_complete_status` | Stricter: a node or shard that had not answered counted as 0, which met every upper bound. |
| `test_pins_expire` | Stricter: at the default `--max-pinned` the checkpoints could release the pins themselves. |
| `start_paused_checkpoint` | Stricter: the pause is certain, after at most 512 of 3,000 objects have been read. |
| `put_dependents` puts 32 batches instead of one burst | The burst was setup. More than half must still rely on lineage, with up to 62 concurrent puts. |
| Three tests of `test_lineage_scenarios` use `put_dependent_output` | It fails for a put that takes replicas without a late answer or a suspicion. The order of events and the count of regenerations are asserted as before. |
| `test_membership` (2 tests) | What a drain or a refused process must leave is still asserted at once. Only an unrelated suspicion may pass first. |
| `test_failover_from_hung_disk` runs on tmpfs | The hang is injected, and the limit of 9 s is unchanged. |
| Six drains pass `--allow-capacity-loss`; `DrainOfTheOnlyLargeNodeOfARackLeavesCapacityForAPut` | A changed policy. They reach the same states, and the last also asserts the refusal. |
| `PlannedAssignmentIsEvenFromTheFirstBurstAndSticky` | A changed policy: a name may leave its producer's domain in the second burst, at the cost of one other move. Both bursts must be even, and the third must equal the second. |
| `SubscriptionFixture`, `FakeHolder`, the simulated links and `RateLimitedRpc`, `capacity_model_test` | The models follow the product more closely. No limit changed. |
| The history checker accepts a repeated event that has its own `nack` or expired `ack_timeout` | Without either, as in every earlier workload, each repeat is a violation as before. |
| `wait_for_verified_workers` puts further samples | It is setup. `test_outputs_are_readable_after_one_failure` still requires restarted workers to count without a new put. |
| `test_pins_cause_no_log_writes_in_an_idle_space`: 60 s instead of 20 | A write for each check of a pin would never leave the logs idle for two checks. |
| `ResumeSimulationTest`, the handshake's fuzzer, the C and Fortran tests that delete their streams | A second object size and scenario, with the same checks; the new relay plane; the same assertions. |
| Mutation `i3-drop-ignores-generation`; three removed expected failures | The same bug on a rewritten line; the same or stronger conditions. |

## New skips and expected failures

| Case | Verdict |
| --- | --- |
| `ReserveTest` with `kKillsBesidePuts` | An open bug, and a strict expected failure: puts can exceed the limit that keeps capacity for repair. |
| `test_group_drains` keeps its expected failure | It is not strict, so it detects nothing. `PlanThatHasNotStartedDoesNotKeepAMemberFromTakingABacklog` covers the stall that was traced. |
| `test_max_in_flight_after_a_leader_change`, and the wider exception in the manual | An open bug: the limit should hold through a change of leader, and the manual's sentence is no fix. The test fails in only about half of its runs, so its mark cannot be strict. |
| The tests of `start_paused_checkpoint` skip under sanitizers | They need the preloaded fault library. The release build runs them. |
| Two ADIOS2 tests skip without a second version of ADIOS2, or without the wheel | `.ci/run` provides both, but the wheel only with 8 cores or more. |

## Still weaker

- No test fails if the timer of the rule for pinned copies is removed while its message stays.
- `put_dependent_output` accepts a put with replicas once any node has logged a suspicion, at any earlier time. Runs without one keep the check, so a systematic bug still fails.
- The random simulations no longer drain a node that takes three quarters of the usable capacity with it, because the controller refuses. Only scripted tests reach that state.
- A stall of up to 60 s before a put or read in a full space succeeds is no failure any more. That is a matter of speed, which no timed test may assert.
- With a slow part, the report of `bench campaign` accepts more finished ranks than it expects. Its driver still waits for every healthy rank.

## Found in the product

A checkpoint judged its target as hung if no batch had finished for 15 s, and its first batches together were a third of all bytes. On one shared filesystem, a checkpoint of over 45 s in a
full space would have released its pins. Batches now start at 4 MiB, and then follow the median rate.
