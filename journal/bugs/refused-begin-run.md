# A refused `begin_run` had effects

**Found by** an independent tester (a model).

**Symptoms.** While log disks stalled, the node resent a `begin_run`. The first copy was refused. The second ran after the call had
returned, found a step that had completed meanwhile, began a run and retired acknowledged steps. Also, a refused call on a stream
without a run fenced its running producers for a moment.

**Cause.** The request was a compare-and-swap on the run id, which a refusal does not change. The fence preceded every check.

**Fix.** The home shard counts refusals in its log, and a request carries the count that its caller read. On a stream without a run, the
checks run once before the fence and again under it.

**Cost.** A refusal takes one revision. Producers can still be fenced if the last complete step retires between the two checks.

**Tests.** `RunTraceTest.CopyOfARefusedRequestBeginsNoRun`, `RefusedFirstRunFencesNoPut`.
