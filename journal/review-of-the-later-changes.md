# Review of the changed tests and documents

An independent reviewer (a model) who wrote none of the changes read b716ccc..2e31e8d, and the documents' changes since d6baa24.
Every run below used a build of d6cdda9 on two cores of a loaded machine. Later commits were read, not run.

## Existing tests

| Test | Verdict | Reason |
| --- | --- | --- |
| `test_reads_evict_no_output_of_another_recipe`, `test_polling_stat_keeps_no_version_from_being_read` | **Weakened** | With reservations they evict nothing. Both passed on builds with their bugs put back. |
| Their replacements in `test_eviction_after_restarted_workers.py` | As strict, with one correction | The polling test fails with its bug. With the other recipe's two outputs put first, the second test passed 4 of 4 runs with its bug. With seven, put last, it fails 6 of 6. |
| The chain tests of `test_lineage_in_full_space.py` | **Weakened** | They no longer evict inputs. The reviewer wrote `test_concurrent_readers_of_chains_evict_regenerated_inputs`, which does. |
| `test_consumer_drains_a_space_too_full_for_replicas` | As strict | The same 240 outputs end on the same six nodes, with the same faults and timeouts. It also asserts that most still rely on lineage. |
| `test_pinned_inputs_are_reported_and_freed_as_outputs_retire` | As strict | Only the way to the full space differs. |
| `test_second_recipe_regenerates_after_the_first_has_taken_the_reserve` | Weaker, justified | It passes because its space no longer fills. The bug remains, with a new expected failure and a known issue. |
| `test_recover_keeps_an_added_group` | Weaker, justified | The passing case is unchanged. The expected failure required a group that nothing stores; its successor requires that the group's versions stay. |
| `test_restore_keeps_protection` | Stricter | It requires a refusal, and then the former result with the option. |
| `test_partial_checkpoint.py` | As strict | The option only permits the smaller space. Fault and assertion are unchanged. |
| `test_late_ranks_progress_beside_a_second_fast_rank` | Weaker, justified | It never repeated a refused put, so its steps could not complete. It also passes on b716ccc, so it shows no fix. Two new expected failures show the bug. |
| `test_interrupted_poll_skips_no_version` | As strict | The first ten polls and all assertions are unchanged. It only adds polls until one is interrupted. |
| The other former expected failures: hung local disk, retirement during a get, creation beside a silent shard, deleted stream, two of replicas in a full space | As strict | Only the mark went. The one for a deleted stream moved into a helper function. |
| `test_batch_that_a_prefetching_thread_drops_stays_unacknowledged` | As strict | It keeps one thread, and still fails. A replaced thread now has a passing test. |
| `SoleReplicaMoveTest`, `ShardRollbackTest::PutStep`, `drop_large_packets`, mutation `acknowledge-across-a-deletion` | As strict | An extracted function, wider parameters, and a changed signature. |
| `LossExpiresWhenAHolderRejoinsOrTheSpaceRestarts` (386a8b4) | As strict | It asserts the new, documented count of `status` exactly. The four checks of reads are unchanged. |
| `ColdStartAwaitsTheHolderOfALostVersionOnlyOnce`, deleted by 7122ce6 | Weaker, justified | Its fix was undone because it retired an intact step. An expected failure and a known issue remain. |
| The SIGPROF helper (99b06bc) | As strict | It discards a signal only after the tested call. |

## Documents

| Text | Narrows | True of the code |
| --- | --- | --- |
| Spared versions retire late | Timely retirement, in favour of P4 | Yes, after corrections to `guarantees.md` and `directory.md` |
| `recovery-hold`; a change that the space directory refused is undone | P4, less than before; an open bug | Yes, but the hold needs the loss of every group, which the text omitted |
| Unrelated recoveries repeat numbers | Unique numbers after a recovery; an open bug | Yes |
| Reservations end with their process, or with lost disk space | P1 for lineage, less than before; an open bug | Yes, after a correction for the next stage's reserve |
| A refused put has regenerated copies of any recipe evicted | P1 for lineage, in favour of draining a full space: such a version needs its worker again | Yes |
| Event sequences may exceed a shard's budget | Bounded memory, by at most 16 MiB, in favour of draining a full space | Yes |
| Stale integers after a long rollback; steps refused after a reopening; restores and imports refused on fewer domains; 16 MiB of group names; `commit()` after a replaced thread | New explicit errors | Yes |
| Events wait beyond 1,024 expected rollbacks; a rollback restarts a handover | Independent names; balancing without repeats, an open bug | Yes |
| The standby exits after 15 minutes without an answer | The standby's takeover; the behaviour is not new | Yes |
| A deleted spill directory must be created again | Recovery without an operator, as in earlier code: a fix was undone | Yes |
| Reads wait for former holders after each resume | P5's *lost* is late, as in earlier code; an open bug | Yes |
| The hedge of a hung sync goes to "another domain" | No | No; corrected to "another node" |
| Two known issues, on lineage's capacity and on a deletion's events | No | Outdated; corrected |
| All other changed sentences | No | No error found |

## New tests

| Check | Result |
| --- | --- |
| Load | The 120 passing tests of the changed regression files and the two changed cluster tests passed, four at a time. Four former expected failures with short timeouts passed 10 of 10 runs, ten at a time. |
| Reasons of expected failures | Of 24, 23 failed at the statement that their reason names. Four with timeouts of 3 to 8 s still failed with 30 s. `test_dozens_of_late_ranks_progress` passed, and is not strict. |
| Strict expected failures that could pass | Four that depend on timing failed 10 of 10 runs each. `test_deletion_covers_put_with_unknown_outcome` would pass if its node missed the put's 0.3 s timeout. |
| Tests that can check nothing | None always. `test_node_that_fails_during_the_restore_does_not_count` and `test_restore_and_import_keep_the_version` pass if they miss their race. |
