# Closing a stream stalled shards whose members had many patterns

Found by an independent tester (a model). With 8 members of 2,000 patterns, other streams' puts took up to 9 s.

**Cause.** Each batch compared all pairs of patterns on the consensus loop.

**Fix.** Overlaps come from the group's pattern index, and are cached until a member joins.

**Cost.** Each subscriber has an index of its patterns.

**Test.** `ManyPatternsTest` compares the CPU time of the batches with that of the registrations. In the tester's script, no put takes 2 s any more.
