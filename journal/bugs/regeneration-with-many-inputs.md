# Outputs with many inputs were never regenerated

Found by an independent tester (a model). After one failure, none of 1,200 outputs of 600 inputs was
regenerated in 90 s, although the workers were idle.

**Cause.** The lookups of an output's inputs shared one deadline and began again after it. With 64 attempts
per shard, all of them exceeded it.

**Fix.** Each lookup has its own deadline, and a queue runs fewer attempts the more inputs its outputs have.

**Cost.** With 1,024 inputs, a shard regenerates two background and two awaited versions of a stream at a
time.

**Test.** `RegeneratorTest.LookupsOfAllInputsMayExceedTheFailureTimeout`.
