# drain and status trusted replicas that a node had not reported

Found by an independent tester (a model). `drain` of a node that had just returned exited with 0 and took the last
copies with it. `status` stated that a space survives one failure while most replicas on a failed disk were still
counted.

**Cause.** Both asked only the shards, which learn of a node's copies when it offers them.

**Fix.** A node reports whether it is still scanning, verifying or offering copies. A drain waits for that, and `status`
counts the domain of such a node with a disk error as failed.

**Cost.** A drain waits for the scan.

**Tests.** `test_drain_of_returned_node.py`, `test_status_with_failed_disk.py`.
