# A run with more names than its `name_count`

## Problem

Four ranks with `name_count=3` got no error. A step without one rank counted as complete, and `keep_steps` retired the last whole one.

## Design

No shard sees all names, so the home shard sums three counts that arrive with the step counts anyway: the names that have put several steps, each step's count when it
completed, and the puts that came after that. A sum above `name_count` goes into the run's definition. Shards then refuse new steps, and every later search judges the run's steps by it.

| Choice | Reason |
| --- | --- |
| Count recurring names, not all names | A name per step and rank is legitimate, and has no bound. |
| Accept an excess name's put of a step that has completed | After a restart with more ranks, the resume step retires as soon as three ranks have put the next one. Refusing the fourth would leave no whole step at all. |
| Ask the shards once more before the floor rises | One shard can answer before the excess put, and the others after the next step. It costs one round per step with `keep_steps`, off the path of puts and deliveries. |
| Ignore late puts after a rollback or a recovery | They may replace a put that the step's completion has counted. A false alarm would leave a correct run without a resume step. |
| Do not judge the old run by the next `begin_run`'s count | A stage may restart with more ranks on purpose. |

A check of each put at the home shard would refuse the first excess put itself, but adds a round trip to every put. It was not built.

Too few names cannot be told from a slow rank, so they are only reported, and only while the run has no complete step.
