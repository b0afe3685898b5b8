# A failure during a new producer's first sample lost its outputs

Found by a code review. A producer with other code put an output with lineage, and its node died before the
sample had converted that output to replicas.

**Cause.** A new producer was trusted while its first sample ran.

**Fix.** No put relies on a recipe before a worker has reproduced an output of that producer and stream.
Simply taking replicas until then would deny lineage to `rostrum put`, which is a new producer each time. So
the put offers its checksum as the sample before its commit, and waits if the sample can end within
`failure_timeout`.

**Cost.** A producer's first puts to a stream take up to `failure_timeout` longer, and again after the
recipe's shard changes its leader. One-shot producers of slower recipes always take replicas.

**Test.** `test_first_output_of_other_code_survives_an_immediate_failure`.
