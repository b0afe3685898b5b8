# One bad sector lost a whole pack file at the next start

Found by an independent tester (a model). A bad sector in unused space lost about half of 200 durable versions, and
`status` named no disk.

**Cause.** The scan read the file in one call.

**Fix.** A retry reads it in 32 pieces, and failed pieces by sector. It adopts the blocks with readable headers. The
file's other ranges are neither punched nor deleted until a scan has read all of it.

**Cost.** The file keeps its space, and `status` reports it, while the sector stays bad.

**Test.** `DiskFaultTest.BadSectorHidesOnlyItsBlockOfAPackFile`.
