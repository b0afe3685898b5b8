# What an ADIOS2 writer's Open may retire

Five bugs had one source: `Open` assembled a restart from `retire_after_step`, `begin_run` and a forced update, and guessed the stream's state from their errors.
The rule is now that only `AppendAfterSteps` retires a complete step that a listed group has not read.

| Order in `Open` | Reason |
| --- | --- |
| Wait for the groups that would lose steps | If they do not finish, `Open` fails without having touched a running writer. `Write` omits this for a closed stream that has had a run. |
| Begin a run that keeps every complete step | It fences, retires the incomplete steps, and gives the step count. |
| If steps are unread, reopen and wait again | The earlier writer may have completed a step since the first wait. The readers of a closed stream would end before the new steps. A failure closes it again. |
| Add the new groups, and reopen | A waiting reader proceeds at the reopening. If the steps were gone before it, that reader would find a closed, empty stream, and end. |
| If steps are to be discarded, begin a second run with `previous_run` | A third writer in between makes it fail instead of discarding that writer's steps. |
| Remove the omitted groups, without `force` | Nothing is retained for them by now. |

| Rejected option | Reason |
| --- | --- |
| `Write` keeps the semantics of a file | Most programs always open with `Write`, so each restart after a fault would lose the reader's backlog. |
| `Write` acts as `Append` while steps are unread | The step numbers would depend on the reader's speed. |
| Test for unread steps with a step subscription | A collective reader's subscription replaces the running reader. The engine counts the group's unacknowledged versions of complete steps instead. |
| An omitted group stays listed | A group that no longer has a reader would fill the space, with no message. |

The count and the closure that depends on a run are in `src/adios2_engine/engine_calls.h`, outside the public C API. The engine is always built against its own installation's library.
