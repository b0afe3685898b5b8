# A rollback kept the event sequences of retired outputs

Found by an independent tester (a model). With 200 input names per output name, 72 repeats of a rolled-back
step raised `AlreadyExistsError`, so their outputs stayed missing.

**Cause.** A name kept the steps of 128 progressions of sequences for all its sources together. A sequence
outside them counted as not rolled back.

**Fix.** Each source adds two progressions to the limit, and the one that ends with the lowest step is
evicted. If a rollback may cover an evicted sequence of a retired version, the sequences without a known step
raise `StaleSequenceError`.

**Cost.** Up to 96 bytes per source, and a put scans its name's progressions. An event sequence whose version
retired under 0.2 has no recorded step, so it also becomes stale.

**Test.** `EventSequencesOfManyInputsCommitAgain`,
`EventSequenceWithAForgottenStepIsStaleIfItsVersionHadRetired`.
