# The fault tests missed three kinds of bug

Independent testers (models) found wrong answers in release 0.2 that its fault tests had passed. The workloads put no
sequence to a stream that was rolled back, gave no client to a shard that was cut off from a stream change, and checked
no history across `recover`.

| New case in `tests/faults` | Violations against release 0.2, in one run |
| --- | --- |
| `test_rollbacks_with_sequences.py` | 14 `DUPLICATE_COMMIT`, 53 `WRONG_SEQUENCE_ERROR` |
| `test_partitioned_stream_changes.py`, a node that misses a quota | 20 `QUOTA_EXCEEDED`, with either fault |
| The same file, a shard that is cut off | 1 `PUT_AFTER_CLOSE`, 2 `EARLY_RETIREMENT` |
| `test_runs_through_recovery.py` | 15 `RUN_ORDER`, 18 `WRONG_FENCE`, 7 `WRONG_RESUME_STEP` |

With the fixes, each passed 22 runs with nine seeds, seven of the runs on two cores. They do not cover the identity of
lineage inputs, or old voters that start before a recovered space; `tests/regressions` does.

## Allowances

A version that had retired before its rollback no longer counts for `keep_last`, if one process put the name's steps in
order. The 5 s in which an unreplicated version may stay lost after its holder returns remain, because a shard can apply
the holder's return after `status` shows it. None of 25 histories needed them.

## An earlier, unexplained *lost* from `find_complete_step`

The two random tests with stream changes ran for 60 s with four seeds, against release 0.2 and against the fixed code.
That call reported *lost* 159 times, and the checker accepted each. The rule of that time, which knew only the loss of a
shard, rejects three. Two were on a stream with `tolerated_failures=0`, and one followed a crash of three racks. Both are
answers that the manual promises. So the old rule gives false alarms in this workload, which probably explains that
failure; its own history was not kept.
