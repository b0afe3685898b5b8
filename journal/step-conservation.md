# The library retires no unread step on an inference

## Problem

Five bugs lost data in one way: the library acknowledged versions that it had not delivered, because a step looked abandoned. No test had a rule against that. `EARLY_RETIREMENT` did not see the step workload, whose calls had no arguments in the history.

## Rule

Under `until_consumed`, a version retires only after an explicit call, or once each group has acknowledged it or has received the report that its step is incomplete, below a complete one.

| Option | Result |
| --- | --- |
| Never acknowledge an incomplete step | A rank that omits steps would fill the space. |
| Acknowledge, and report in the same reply | A lost reply loses the report. The simulator finds that. |
| Report, and acknowledge in the next poll, from the cursor | Chosen. The node keeps no state. A subscription that closes first leaves the step to the next one. |
| Finish any `ack` that has reached only some shards | It cannot be told from a `retire` or an `ack` of one name. So a step's `ack` [says that it covers the step](bugs/unfinished-ack-of-a-step.md). |

A writer that does not resume from its output passes `max_kept_step` to `begin_run`, instead of guessing from its errors what has been consumed.

## Checks

`StepConservationTest` has the rule in the simulator, and `UNCONSUMED_RETIREMENT` in the history checker. Four entries of `tests/simulation/mutations.toml` restore old behaviour, and seeds 1, 12, 49 and 16 detect them. With always two producers, 40 seeds missed the last two: a late shard must hold a whole step.
`test_conservation_rule.py` has histories that break the rule, and a real history with 508 puts gave 44 violations once every tenth step's acknowledgements were removed from it.
The simulator's first finding was in the new code: a resume step that `max_kept_step` selects can itself be incomplete, and lost that mark. Its second was that a `begin_run` erased the list from which wholly retired steps are reported.
