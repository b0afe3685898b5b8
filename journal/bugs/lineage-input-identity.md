# Lineage took an input from a recreated stream

Found by an independent tester (a model). An output pinned the successor of its input, and one failure lost it. A check
read such a successor, and a correct recipe became mismatched.

**Cause.** An input was only a name and a number.

**Fix.** A client remembers the checksums that it has read or put. Pins, checks and samples compare them, and accept an
unknown input only from a stream that was never deleted. Checks of dependent versions read their pinned objects.

A code review then noted that a recreated input can have the same bytes, but another step, run or attributes. It was pinned, and a
recipe that reads those could not regenerate its output. The client now remembers a hash of all four, in place of the checksum. A shard accepts
either value, so that earlier log entries apply as before.

**Cost.** An output takes replicas if another process read its input from a stream that was ever deleted. A client that
has read or put both incarnations of a version is taken to mean the later one.

**Test.** `test_producer_trust.py`, `test_check_of_recreated_input.py`, and `test_recreated_input_with_equal_bytes.py`, which failed before the hash.
