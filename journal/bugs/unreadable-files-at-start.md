# Read errors at a start made versions lost at once

Found by an independent tester (a model). With 14 s of read errors during `up`, `begin_run` retired the newest step and
`drain` left with the last copy.

**Cause.** The scan counted as finished, so the node denied having the copies in files that it could not read.

**Fix.** While such a file exists or the scan hangs, the node answers that it may have any copy, and a drain waits, for
the 8 times `failure_timeout` that a quarantined copy gets. `status` names the file.

**Cost.** A real loss on such a node is reported up to 32 s later.

**Test.** `ReplicaQuarantineTest.FileThatIsUnreadableAtTheStartMayHoldAnyCopyForAGracePeriod`.
