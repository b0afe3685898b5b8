# An output relied on the successor of its input

Found by an independent tester (a model). A client read version 1 of an input, the stream was deleted and filled again, and the client read the new
version 1, as a prefetching thread does. The output of the first then pinned the second, and was lost with its node.

**Cause.** `VersionChecksums` kept the last fingerprint of each name and number, and a put names its inputs only by those.

**Fix.** A key that has had two fingerprints has none, and such an input counts only if its stream was never deleted. The output takes replicas.

**Cost.** That client's outputs of the new version take replicas too, because the two cases look alike. Two tests expected one replica there. They now
expect it of a client that has read only the new version.

**Test.** `test_lineage_pins_a_recreated_input.py`.
