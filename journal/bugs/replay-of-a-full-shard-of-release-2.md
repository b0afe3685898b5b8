# An upgrade from 0.2 dropped acknowledged versions

Found by an independent tester (a model). If a shard of 0.2 had a stream with a run and had reached `shard_memory`, its last puts were missing after the upgrade, and later ones were renumbered.

**Cause.** A put's admission is decided when its entry applies, from a memory estimate. Release 0.2 charged `sizeof(StreamRuns)`, 680 bytes, and 72 for a rollback. Release 0.3 charged 984 and 80, also for the
entries of 0.2, so the replay refused puts that had been acknowledged.

**Fix.** The sizes of 0.2 are right only if neither 0.3 nor 0.4 has continued the log, because their later puts have the numbers that follow from the larger sizes. So from the first entry of 0.2
that the sizes can affect, the state collects the entries instead of applying them. The first entry with later rules selects the sizes. A new leader has applied every committed entry, so it knows
that none of 0.3 or 0.4 can follow.

**Wrong guess.** Looking ahead in the stored log fails for a voter that lags or is new: it would apply the old entries before it receives the deciding one, and diverge.

**Cost.** Those entries apply in one step, once. Versions that an upgrade to 0.3 or 0.4 has dropped stay dropped.

**Tests.** `tests/golden/test_full_shard.py`, with files that the releases wrote; `FullShardOfRelease2AdmitsThePutsThatItAcknowledged` and `LogThatRelease4HasContinuedKeepsItsVersionNumbers` of `ShardStoredSizesTest`.
