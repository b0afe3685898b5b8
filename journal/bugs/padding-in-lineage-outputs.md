# A dtype's padding lost the outputs of a deterministic recipe

Found by an independent tester (a model). With `np.dtype(..., align=True)`, the sampled first output had zeros in its padding, because its memory was
fresh. Later ones had remains of freed arrays, so no worker reproduced their checksums, and they were lost with their node.

**Cause.** Bytes that belong to no value entered the checksum.

**Fix.** With `single_replica`, the C++ client clears the gaps of structured dtypes and the six unused bytes of an x87 long double, at any depth: in a
copy for a put, and in place for `allocate`. A worker clears them too. Taking replicas for such dtypes would have been as safe, but an aligned struct is
the ordinary output of a particle code.

My first version always cleared a worker's output. That would lose a version of 0.4 whose recipe copies non-zero padding from its input, so a worker
compares its bytes as they are first.

**Cost.** One copy of the payload, only for such a dtype under the opt-in.

**Tests.** `test_padding_bytes_lose_a_version_with_lineage.py`, `ElementPaddingTest`.
