# A new leader resumed every stream's run at once

Found by two independent testers (models). Beside 30,000 streams that had had a run, one node's failure caused elections for minutes.

**Cause.** The constructors of `RunCoordinator` and `RunParticipant` started a task for each such stream, and each task calls every shard. The loops missed their heartbeats, and each new leader started again.

**Fix.** `ResumeStreams` resumes 64 streams at once, and the others at a rate of 1,000 per second for the whole space. Those with an unfinished change come first, then the recently changed, then those with pending steps. None is
skipped, because only the other shards know whether they have applied the last revision.

**Cost.** With tens of thousands of such streams, an idle one's last step can complete a minute or more after a failover. Any put or call of that stream resumes it at once.

**Tests.** `StreamResumerTest`, and the large `test_many_runs_cause_elections_after_a_failure.py` and `test_node_failure_beside_many_runs_stops_the_space.py`.
