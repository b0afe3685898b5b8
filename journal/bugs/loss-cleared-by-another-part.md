# One part of a read cleared the loss that another had found

Found by an independent tester (a model). A holder failed during `read_many` of two arrays of one version. After its return, the step's `ack` retired the unread version.

**Cause.** The results were recorded in the order of the parts, and a success erases a loss.

**Fix.** A call records its successes first. It costs nothing.

**Test.** `test_step_ack_retires_a_version_that_was_found_lost.py`.
