# recover acted beyond its plan

Found by an independent tester (a model). After a crash of every node, `--accept-loss` emptied a shard that the plan had
not named. It also passed over a voter that was paused while starting, and so lost a durable version.

**Causes.** Without a map, the plan knows only the groups of running members, and the recovery listed the groups again
later. Discovery took one round of answers as all running nodes.

**Fixes.** The request names the accepted groups, and fails before fencing if another is lost. The command waits while a
missing voter has a process: locally by its record, and on another host if its port accepts connections or its record is
newer than its contact file and under 5 minutes old. The cases on another host have no test. Nodes that are not known as
voters are not awaited.

**Cost.** Such a recovery takes two commands. A paused voter must be killed or resumed first.

**Tests.** `test_recover_follows_its_plan.py`, `test_recover_awaits_starting_voter.py`.
