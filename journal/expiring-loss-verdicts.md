# A loss verdict outlived the return of its holders

**Found by** independent testers (models).

**Symptom.** After SIGTERM to all nodes with unequal flush times, the resumed space reported flushed versions as lost until
their holders had read them again. A `begin_run` in that interval resumed from an older step and retired the intact ones.
The same happened just after a partition into two halves had ended.

**Cause.** The nodes that were still running declared the others dead and committed `is_lost`. Only a new replica cleared
that flag, and every reader trusted it.

**Fix.** The verdict stores the epoch at which the holders were probed. It counts only while no listed holder has rejoined and
the space's phase has not changed since. Otherwise the version is unavailable, and the loss detector probes again. A holder
can be reachable before it rejoins, so a step search also probes the former holders of each lost step that it skips.
Acknowledgements keep using the stored flag, because they must not consume a version that may not have been read.

**Cost.** 8 bytes per live version. After a resume, a version whose holders stay away reads as unavailable instead of lost for
30 times `failure_timeout`. A search that skips a lost step waits a quarter of `failure_timeout` for silent holders.

**What remains.** A `begin_run` that completes while more than `f` domains are cut off cannot tell them from failed ones.

**Tests.** `ShardReplicasTest.LossExpiresWhenAHolderRejoinsOrTheSpaceRestarts`,
`RunTraceTest.BeginRunWaitsForAHolderThatHasReturnedButNotRejoined`.
