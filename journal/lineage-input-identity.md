# Lineage took an input from a recreated stream

Found by an independent tester (a model). An output pinned the successor of its input, and one failure lost it. A check
read such a successor, and a correct recipe became mismatched.

**Cause.** An input was only a name and a number.

**Fix.** A client remembers the checksums that it has read or put. Pins, checks and samples compare them, and accept an
unknown input only from a stream that was never deleted. Checks of dependent versions read their pinned objects.

**Cost.** An output takes replicas if another process read its input from a stream that was ever deleted. A client that
has read or put both incarnations of a version is taken to mean the later one.

**Test.** `test_producer_trust.py`, `test_check_of_recreated_input.py`.
