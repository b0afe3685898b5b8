# A failed down ended the grace period of a resume

Found by an independent tester (a model). Late nodes were declared dead, and `begin_run` retired a step that they had
flushed.

**Cause.** A failed `down` always returned to the running phase.

**Fix.** The map remembers the interrupted cold start, and returns to it. Entering a new restart phase would not do: the
controller's voters would count as survivors, which ends that phase at once.

**Cost.** One stored field.

**Test.** `RestartTest.AFailedShutdownKeepsTheGracePeriodOfAColdStart`.
