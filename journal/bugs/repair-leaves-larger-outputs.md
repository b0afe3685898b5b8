# Repair took the capacity for the next stage's larger output

Found by an independent tester (a model). After one failure in a full space, a 4 MB model never fitted again.

**Cause.** Repair sized the smaller stream's next put by the 0.5 MB object under repair.

**Fix.** It uses that stream's mean object size if that is larger. A node that holds nothing of the stream cannot know
that size.

**Cost.** Repair in a space that is too small stops slightly earlier.

**Test.** `DiskFaultTest.RepairLeavesCapacityForTheLargerObjectsOfASmallerStream`.
