# A lost version was unavailable for two minutes after each resume

Found by an independent tester (a model). A version whose holders had died long before `down` read as
unavailable, and was listed as live, for 30 times `failure_timeout` after every resume.

**Cause.** [Verdicts expire](../expiring-loss-verdicts.md) when the space restarts, and the new probe waited for
every holder that had died before the cold start.

**Attempt, undone.** The shard skipped the wait for a verdict that preceded `down`. Another tester (a model) then started
such a holder 15 s after the others, and `begin_run` retired the step that it would have brought back. The wait is the lesser fault.

**Test.** `test_lost_version_after_a_resume.py` is expected to fail. `test_run_waits_for_starting_holder.py` shows what the attempt broke.
