# `begin_run` misjudged the retired steps of run 0

**Found by** independent testers (models).

| Symptom | Cause |
| --- | --- |
| A first start, with the old sequences and no rollback event, after all versions without a run had been consumed. | Only live versions counted as progress. |
| A first start that retired unconsumed versions, after a rollback to a step of run 0. | The first resume step was recorded as the oldest complete step. |
| Complete steps arrived as `incomplete`. | The count of a step's publishers omitted reclaimed names. |

**Fix.** The first `begin_run` reads the step history of every name, reclaimed or not, in pages, so that no request's deadline limits the
number of names. It refuses a first start if any step remains that was not rolled back, and records the lowest one.

**Cost.** The first `begin_run` of a stream visits each of its names at least twice.

**Tests.** `RunTraceTest.RetiredStepsOfRunZeroPreventAFirstStartUntilARollback`, `RollbackIntoRunZeroIsNoFirstStart`, and
`test_complete_step_of_a_reclaimed_name.py`.
