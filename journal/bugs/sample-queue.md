# A new producer was never sampled

Found by an independent tester (a model). Of ranks that put together, one had other code. One failure lost its outputs.

**Cause.** A sample was dropped while another ran, and the producer stayed trusted.

**Fix.** Each unverified producer has a pending sample. A first fix also trusted it for a limited time, which
[still lost outputs](unverified-producers.md).

**Cost.** With many new producers, most take replicas until they are verified.

**Test.** `test_producer_trust.py`.
