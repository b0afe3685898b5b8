# A new producer was never sampled

Found by an independent tester (a model). Of ranks that put together, one had other code. One failure lost its outputs.

**Cause.** A sample was dropped while another ran, and the producer stayed trusted.

**Fix.** Each unverified producer has a pending sample. Provisional trust expires, and is given only if the sample can
run by then. Replicas until verification would be safer, but `rostrum put`, a new producer each time, would never get
lineage.

**Cost.** With many new producers, most take replicas until they are verified. A failure before the first sample ends
can still lose the outputs of a producer with other code.

**Test.** `test_producer_trust.py`.
