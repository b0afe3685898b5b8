# An output's event sequences took the last memory of a full shard

Found by an independent tester (a model). Inputs with unique names had filled shards of 256 KiB. A consumer put each result to one
`keep_last=1` name with `sequence=event.sequence`. After 48 of 1,548 inputs every put got backpressure, so nothing was acknowledged again.

**Cause.** The output counts 128 bytes for each input name for good. New names count as lagging, so the inputs had left a 32nd of the
budget. The subscription delivered another shard's backlog first, so the retirements freed nothing in the output's shard.

**Fix.** For a put with an event sequence to a name with fewer than *k* + 2 live versions, the shard deducts 16 times that name's
event sequences from its usage. That covers 16 similar outputs in one shard. Entries of earlier builds apply as before.

| Rejected | Why |
| --- | --- |
| Deduct only the name's own sequences | Two outputs in a shard would block each other. |
| A fixed allowance above the budget | A stage with many names would take it with versions, and block the stage after it. |
| Alternate the shards' events | With many shards, an output still grows faster than its shard's inputs retire. |

**A second output.** Another tester (a model) had the consumer also replace a `keep_last=1` name without a sequence, which the shard then refused for good.
A put without an event sequence that retires a version with at least as many bytes of attributes is now admitted at any usage
(`test_second_output_without_a_sequence`, which failed in 1 of 2 runs without it, and the unit test below). One that needs memory, such as a name's first or one with larger attributes, is still refused, which is an expected failure.

**Cost.** A shard can exceed its budget, by up to 16 MiB if it has 16 outputs with 8,192 input names each. Meanwhile it refuses other puts that need memory, and a checkpoint of it may need a
larger `shard_memory`. A budget below what its outputs remember, up to 1 MiB each, stays full.

**Test.** `test_event_sequences_in_full_shard.py`, which failed in 3 of 3 runs without the fix, and
`ShardCapacityTest.EventSequencesOfOutputsWithoutABacklogMayExceedTheBudget`. The tester's case with 12,348 inputs now gets as far as
[the limit of 8,192 input names](../event-sequences.md#bounding-the-history).
