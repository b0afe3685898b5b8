# A lost version was unavailable for two minutes after each resume

Found by an independent tester (a model). A version whose holders had died long before `down` read as
unavailable, and was listed as live, for 30 times `failure_timeout` after every resume.

**Cause.** [Verdicts expire](expiring-loss-verdicts.md) when the space restarts, and the new probe waited for
every holder that had died before the cold start.

**Fix.** That wait is for a holder that only finished its flush before the shard's voters. The shard now
records when its last running period began, and whether `down` ended it. A verdict of that period needs no
wait if `down` followed it, or if its holder was already dead when the period began. The holders are still
probed.

**Cost.** Such a version is unavailable for about `failure_timeout` after the cold start. The first resume
after signals or a crash still waits, because the shard cannot tell a failed holder from one that stopped
first.

**Test.** `test_lost_version_after_a_resume.py`,
`RunTraceTest.ColdStartAwaitsTheHolderOfALostVersionOnlyOnce`.
