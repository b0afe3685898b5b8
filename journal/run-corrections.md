# Wrong answers at the edges of runs

A review of [the first implementation](runs.md) left five faults. Only the chosen options were built.

| Fault | Chosen | Rejected |
| --- | --- | --- |
| Ids restarted after `delete_stream`, so an old job's puts were accepted. | Every shard keeps the deleted stream's last id, which thus survives the recovery of the home shard. An import that would revive an id is fenced. | An id from the deletion's epoch: the map forgets old deletions, so new streams would not start at 1 either. |
| Incomplete steps of run 0 were delivered as complete. | The first `begin_run` judges them under its fence, 1,024 per revision. | One list in the decision has no bound. Counting only live versions would withhold the rest of a half-consumed step, so the shards also read the names' step histories. Reclaimed names are not read, because there can be 100 million; that errs toward `incomplete`. |
| The late put of a name beyond `name_count` counted as complete. | Each shard keeps the run's last 1,024 complete steps, and refuses an older put. | Refusing every late put would fail a stage with one extra name at random. Reporting an older put as incomplete would change the verdict on the step's other versions. |
| The counts of steps that never complete had no bound. | They count toward the shard's budget, and a stream's take at most a sixteenth. | With the charge alone, one wrong `name_count` would stop every stream. |
| A search right after a holder's failure returned its step, because suspicion takes 0.4 s. | The search probes one holder of each version of its result, and repeats without those that do not answer. | Waiting in the test hid it, but a supervisor calls `begin_run` at exactly that time. The floor is not probed: it is raised at every step, and the holder could fail a moment later anyway. |

`rostrum run` also took a deletion for a takeover, and would have started the stage again 4 s later. It now exits.

The probe doubles the time of a search. One caller's median over 600 names on 8 nodes, alternately, was 1.5, 1.2 and 1.1 ms
without it and 2.9, 2.3 and 2.4 ms with it (`-O1`, 32 cores, load average 190). The benchmark with 600 callers was not repeated.

## The campaign test

With 20 host failures, `test_campaign.py` takes about 255 s for 600 steps and 20 to 24 runs. Without `complete_steps` in its
analysis it fails, with 25 samples of abandoned steps.

It found one fault, in the fourth run that its fixture completed: the training's standby never took over. A heartbeat of an
earlier run told a standby that a program had begun the current one. The logs have no heartbeats, but they show two changes of
the controller's leader at that moment, and a node kept the heartbeats of its earlier terms. A resumed supervisor caused the
same wait, which a test now reproduces. A node now forgets the heartbeats when it stops leading and never replaces one by an
earlier run's, and a standby remembers that a run has had one. That seed and two others then passed.

Two failures were the fixture's. `nsenter` stops when its child does, so powering off a host hung after a pause. Open MPI once
failed to start, probably because its daemons on different virtual hosts shared `/tmp`.
