# `rostrum run` ended a healthy run while a link was cut

Found by an independent tester (a model). A node without writers died, and the run ended because "the other hosts write only 5 of the 6 names".

**Cause.** A node that the counting node could not reach counted as having no writers.

**Fix.** The count asks each such node again through up to three nodes that have answered.

**Cost.** Up to half of `failure_timeout` more before a restart, if a node is silent but not yet suspect.

**Test.** `AdminFaultTest.WriterCountIncludesNodesBehindCutLinks` failed before.

**Not changed.** The writers of a node that is suspect at that moment still do not count, which can cost one attempt and no complete step. Waiting for that node would delay the restart after
every failure of several hosts. That was not tried.
