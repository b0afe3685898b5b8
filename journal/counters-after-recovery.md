# Readers and counters ignored the recovery generation

**Found by** independent testers (models). `recover` continues from a log that may lack its last entries. Version numbers and gets accounted
for that, but nothing else did.

| Symptom after a recovery | Fix | Test |
| --- | --- | --- |
| `begin_run` reported a first start and retired intact versions, and `find_complete_step` returned no step. | Both raise `LostError` if the stream has a step or a run from before the recovery. A new stream must still be able to start, so each shard records when it learned of the recovery. | `test_runs_after_recover.py` |
| A run id repeated, so the old job was not fenced. | Ids skip to the generation if every shard was recovered. Otherwise one shard still has the last run. | The same |
| A subscription that had received a lost rollback stalled. | Revisions skip to the generation, and a recovered shard awaits no rollback of an earlier one. | The same |
| A number that was imported from a recovered space repeated. | The import reserves those generations in the space directory. | The same |
| A subscription ended without a `lost` event. | The unknown numbers are an event at once, not only after the next put. | `ShardRecoveryTest.UnknownVersionsArriveAsLostBeforeTheNextPut` |
| An archive or checkpoint returned a stale latest version, and repeated a number. | The copy has the skipped numbers, and a skipped latest number reads as lost. | `CopyOfANameKeepsItsLatestVersionLost` |
| An intact latest version read as lost, once the map had forgotten its stream's deletion. | Every put records the generation in its name. | `PutAfterADeletionStaysTheLatestOnceTheMapForgetsIt` |
| A shard that had missed two rollbacks applied only the last. | It applies every missed run and rollback before it opens. | `RecoverySimulationTest.RecoveredShardAppliesEveryRollbackThatItMissed` |

**Cost.** Run ids can exceed 2⁴⁰. A subscription receives one `lost` event for each name of a recovered shard, also for a finished one.

**What remains.** Nothing records a name or a stream that only the lost entries had. It gets no event, a copy of the space reports it as not found, and
`begin_run` takes such a stream for a new one.

The first fix read the generations from the node's map, and crashed a restarted node that led a shard before it had one.
`test_runs_survive_a_restart_of_the_space` showed that. Such a leader now answers *unavailable*.
It also missed an imported copy, whose map has no generation. A step whose name has skipped numbers above it now counts too
(`test_copy_reports_a_lost_step`).
