# Changed tests of capacity, test helpers and datasets in 0.4

A second reader, a model that wrote none of the changes, read the difference from release 0.3 of the 241 existing test files that the
[capacity rule](../capacity-rule.md), the reorganization of the test helpers and the [batch ids](../explicit-batch-ids.md) touched, and of `.ci/run`.
Most of them change only an import. Sizes and expected figures may follow a changed policy; a test's promise may not.
Verdicts without a measurement come from reading.

## Weaker, and made strict again

| Test | What was weaker | Now |
| --- | --- | --- |
| `put_unless_full` as a verdict, in `test_capacity_limits` (2), `test_rolling_restart_of_full_space`, `test_slow_rank_with_keep_steps`, `test_many_late_ranks`, `test_uneven_run_under_quota` and `put_output` of the lineage tests | A put that must succeed could be refused once, which also doubled its timeout. | Plain puts with the timeouts of 0.3. |
| `put_unless_full` as a fill | It adds a `sequence` and repeats undecided outcomes. No fill showed any more that a plain put ends with `BackpressureError` at its first attempt. | `test_first_attempt_commits_or_gets_backpressure` does, for five limits. The fills stay: a repeated refusal only leaves the space fuller. |
| `put_dependent_output` | Any put could take replicas for 10 s. | Only one that lasted a tenth of `failure_timeout`, which is the documented cause. |
| `test_restore_of_oversized_objects` | With the scaled disks, **no test failed when oversized objects lost their priority**. | Two cases without replicas, where the limit is the whole disk, failed 4 of 4 runs with that mutation. Six new cases restore a really full space with large objects. |
| `test_eviction_after_restarted_workers` (3 tests) | Deleted with eviction, although each also promised that reads finish. | They are `test_reads_after_restarted_workers`, and no longer tolerate `UnavailableError`. One puts 12 outputs instead of 14, which its holder can count. |
| `test_pinned_inputs_are_reported_and_freed_as_outputs_retire` | It kept 6 outputs instead of 15. Its last put of 4 MiB instead of 16 showed little about the inputs. | 15 outputs, and `replica_bytes` must show that the inputs are free. |
| `test_full_space_refuses_puts_and_keeps_every_version` | It required 70% of the usable capacity, where 70% of both tiers had been 82%. | 82%, with the node limit of 0.3. |
| `test_flush_saves_every_small_version` | Spill had taken the space before the filesystem shrank: the flush had 33 to 36 MiB for each node, against 31. | A larger arena gives 29 to 31 MiB. This test and `test_flush_keeps_the_last_intact_replica` assert that every flush is incomplete. |
| `test_outputs_are_readable_after_one_failure` | 23 plain versions no longer come as close to filling the space, so `node-remove` ran with more slack. | It also runs in a full space. |
| `test_run_second_signal` | The rank could outlive its supervisor by 30 s. | 3 s, as before. |
| `test_flush_warning_on_shared_filesystem` | A transient warning passed. | It must still be there 5 s later. It may take 20 s to appear, instead of 5. |
| `test_small_objects_get_backpressure_before_the_memory_limit` | It ignores undecided puts, which a killed node also causes. | It asserts that every node runs. |
| `test_empty_epoch`, `test_generator_beneath_a_zip` | An empty first epoch, and `iter()` of a running epoch in a loop, had no successor. | Two cases of `DatasetTest`. |
| Mutation `reserve-no-copies-for-the-next-stage` | It had come to remove every reserve, which is easier to detect. | The narrow mutation is back beside the broad one. Two unit tests detect it; 210 seeds of `FullSpaceDrainsWithFewCopiesPerNode` do not. |

None of the stricter tests found a bug in the product. Two tests were wrong:

- `test_outputs_take_replicas_when_their_shared_inputs_are_deleted` retired each put that took replicas. A nearly full space gives them to every put, so one run looped until its timeout of 600 s. It now keeps them.
- The last setup put of `test_large_durable_object_does_not_change_the_order` fitted only in some placements. The source space now has larger disks; the target has not.

## As strict

| Tests | Why |
| --- | --- |
| `test_large_output_window`, `test_simultaneous_outputs`, `test_default_pin_limit`, `test_pins_of_omitted_streams`, `test_hung_checkpoint_target`, `test_slow_checkpoint_target`, `test_space_at_its_copy_limit_drains`, `test_restore_of_full_space`, `start_space` of the lineage tests, the sizes of `test_slow_rank_with_keep_steps` | Five eighths of the new capacity equal the old one. |
| The tests that a full space drains, `test_two_backlogged_streams` and `test_resume_with_empty_disk` included | Each that filled its space until a put was refused still does. |
| `test_flush_after_resume`, `test_flush_keeps_the_last_intact_replica` | Measured on both releases: the flushes write 25 and 23 MiB for each node, against 25 in 0.3. |
| `test_flush_saves_every_version_on_disks_too_small_for_every_replica`, `test_durable_put_after_failed_down`, `test_spill`, `test_put_after_its_removal` | The flush, the arena or the disk is still too small in the same way. |
| `test_repair_across_cut_link`, `test_twice_regenerated_version`, `test_down_during_repair`, `test_up_after_drain`, `test_consumer_drains_a_space_too_full_for_replicas`, `test_checkpoint_fails_during_an_import`, `SoleReplicaMoveTest`, `RepairThatCannotFitLetsTheSpaceDrain`, `LargePutTest` | They reach the same state in another way, and assert the same. |
| `kill_last_node`, `test_lineage_scenarios`, `RestartedNodeRestoresTheReplicasOfADeadOne`, the removed and the narrowed expected failures | The same or stronger conditions. |
| `StoreTest`, `SpillTest`, `RestorationTest`, `DiskFaultTest` | The figures follow the limit. The second model of `RepairLeavesCapacityForTheLargerObjectsOfASmallerStream` is a replacing put, and the copy limit of `CopyLimitHasSpaceForRepairedAndNewOutputs` is 64: both follow the smaller reserve of repair. |
| `ReplicaQuarantineTest` | The hang follows the policy that a timeout quarantines nothing. Read errors are checked as before. |
| `ForcedRegenerationIgnoresTheRetentionReserve`, `StopsReservingCapacityForADeferredVersionThatRetires`, mutation `convert-before-regenerating` | Their mechanisms are gone. |
| The tests of zips, prefetchers, Lightning and wrapped ranks, and `test_pytorch_page` | The inspection is gone. Their successors compare trained and retired samples exactly, and run all seven examples. |
| `test_array_conversions`, `test_wheel`, `test_transfer_timeouts`, the tests that name `fork` | The same or more assertions. |
| Moved helpers, private namespaces, the `tmpfs` mark, `.ci/run` | No assertion or step is lost, and no test on tmpfs injects a disk fault. |

## Still weaker

- No test fails if a restore takes durable streams last, or uses another size threshold between half and all of `--ram`. Such mutations passed the 14 cases that could show them,
  also without replicas. The capacity rule may have made these refinements unnecessary.
- Puts can no longer fill a space beyond what repair can restore. So `test_repair_that_cannot_finish_leaves_capacity_for_the_next_stage` and the lineage tests of full spaces see repairs finish. Only
  `RepairThatCannotFitLetsTheSpaceDrain` and the tests that drain spare nodes reach an overfull space, and no test opens a full space of 0.3.
- A holder counts its missing replicas, so the lineage tests that put 20 or 34 outputs on one node rely on lineage for only about two thirds of them.

## Reproductions of the known issues of 0.3

| Case | Result |
| --- | --- |
| Three stages, or two, in a full space | Drains. |
| A full space with lineage loses a rack, with or without its stage (5 cases) | Every version is read. |
| A full space loses a rack, gets SIGTERM, or has 30 s before SIGKILL | Every version is read. |
| A recipe that differs in 0.2% of its runs | 5 of 4,800 versions are lost. A documented limit. |
| SIGKILL 0.1 s after SIGTERM | 184 of 400 versions are lost. A documented limit. |
| The holders of the newest step miss the resume (3 cases) | `begin_run` raises `LostError`, names them and retires nothing, where the reproduction expects a wait. A changed policy. |

## Later changes

- The two `test_holders_load_*` tests of `test_spill.py` put 150 MiB on nodes whose new limit is 152.6 MiB. If the test lasted over 4 s after the fourth node joined, rebalancing moved 5 to 8 MiB to it, which
  counted against the bound on read-ahead: 2 of 12 runs with a pause of 7 s. With `--disk 512MB`, 12 of 12 received the same 43 MiB. The bound of 44 MiB is unchanged.
- `InvariantChecker::DescribePendingRepair` also waits for expired loss verdicts. A second reader found it stricter: a verdict that is never renewed now fails the run, and no check of an answer changed.
