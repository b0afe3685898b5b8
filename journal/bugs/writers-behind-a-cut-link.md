# `rostrum run` ended a healthy run while a link was cut

Found by an independent tester (a model). A node without writers died, and the run ended because "the other hosts write only 5 of the 6 names".

**Cause.** A node that the counting node could not reach counted as having no writers.

**Fix.** The count asks each such node again through up to three nodes that have answered.

**Cost.** Up to half of `failure_timeout` more before a restart, if a node is silent but not yet suspect.

**Test.** `AdminFaultTest.WriterCountIncludesNodesBehindCutLinks` failed before.

**Two racks cut from each other.** Another independent tester (a model) showed that the first version was incomplete. Its relays were the first three nodes in id order, which can all be behind
the same cut. And from 22 unreachable nodes on, the retries exceeded `kMaxBroadcastFanOut`, so the broadcast looked for its relays among those nodes. Now the relays are from distinct racks
where possible, and each receives one broadcast request for all retries. `DisconnectedRacksTest` counted 8 of 12 and 44 of 66 writers before. A cut that separates all three relays from a node still hides its writers.

**Not changed.** The writers of a node that is suspect at that moment still do not count, which can cost one attempt and no complete step. Waiting for that node would delay the restart after
every failure of several hosts. That was not tried.
